# A faster leader, and replicas that sleep

## The leader

The leader decided, appended and applied each entry in series. `test/floods/run … leader` sends pushes of one tiny file on 1,000 connections, with the client on the cluster's 8 cores. Each range is of three runs.

| | Pushes/s | d26cf91 beside it | Median search, ms |
|---|---|---|---|
| Decode an entry's hash once, and not for each command | 5,170 to 5,550 | 4,439 to 4,587 | 12 to 13 |
| And append the next entry while applying the last | 4,817 to 6,278 | 3,477 to 4,948 | 22 to 30 |

Both rows also have the gateway's new line. The second is from a busier host, and from 5 s of each run. Against d26cf91's runs beside them, the first gains 16 to 21%, and the second 14 to 39%.
So the overlap's own gain is within the noise, and the aim of 6,000 was reached only in the quietest run. A search may now wait for two entries, but only while entries are full, which takes several times the peak.

## Its check of the store

The leader asked for the marker, then a push's objects, then the marker again. One round with all of them side by side would let a single swap of the store through: the marker from the original, and the object from a copy.
Two such rounds don't, since one of them has gone wholly to the same store. That saves one round trip of three, and doubles the `HEAD` requests for objects. It wasn't timed on a real store.

## Idle replicas

Every entry woke two goroutines of every replica, and each replica looked for merges twice a second. Now the feed applies in place an entry that changes nothing, and a replica with nothing to merge looks every 15 s.

One process with 250 tiny replicas followed 20 changes of access a second for 40 s. It took 15.4 s of CPU before and 12.3 s after, in one run each on a busy machine.
A third of what is left went to the searches that check those changes, and as much to writing the runs that they rewrite.

## Not done

Making a repository with 125,000 files a shard private took 2.2 s at d26cf91, and other pushes waited as long (`test/floods/run … settings`). Nothing here changes that.
