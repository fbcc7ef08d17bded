# What no design of the store or the clock can end

A model that read the manual's caveats listed each of these as a bug. This page says why they stay.

## A snapshot that lacks the store's last 2 seconds

Take a snapshot, push, and start the only catalog on the snapshot. Or push, and let the store lose that push's objects. Every byte and stamp that a process can read is the same in both cases, so no rule can tell them apart.
The choice is only whether both stop the cluster. Stopping [was built twice](bugs/snapshot-passes-for-the-store.md), and then one lost bundle was an outage for everyone. Going on withholds and names the repository, and `spur adopt-store` refuses such a copy beforehand.

## A power cut that undoes Garage's last write

Garage answers a PUT before its last transaction is sure to outlast a cut on all hosts, and S3 has no call that asks for more.

| Option | Why not |
|---|---|
| Read the object back | The hosts answer from their caches |
| Acknowledge only after a later PUT | That one may go to other hosts, or join the same transaction. It would double a push's wait, for a guarantee that Garage doesn't give |
| Acknowledge only once shards have saved the push | Pushes would fail while a shard is down |
| Put the content in etcd | A push may have gigabytes |

So a push is as durable as the store's PUT. One that was undone is [damage](../docs/damage.md#when-data-is-lost), which answers name.

## Clocks that are wrong

A token expires at a time of day. After all processes were down, a clock that is a day ahead and an outage of a day look the same. Taking the token would honour an expired one in the second case, so it is refused, and [never deleted](bugs/clock-wrong-for-hours.md).
The age of lag is too low only by [time that no process measured](bugs/skewed-clock-hides-lag.md), for the same reason.

## Searches while the only disk is full

A search begins by asking etcd whether any revocation is newer than its catalog. etcd and Pebble both end when their logs can't be written, and `spur up` has one of each on one disk. Answering without them could serve a reader who was removed.
A reserve that is freed on demand doesn't help, since whatever filled the disk takes that too. A tester saw searches return 3 seconds after room did. This wasn't attempted.

## A taken peer port of `spur up --etcd-members 3`

That port is part of the member's identity, which only a quorum can change, and after a full stop the members wait for each other. A member could listen elsewhere and only dial out. But the others would go on sending Raft's messages to
the old port, and its likeliest holder is a copy of the same folder, with the same secret and ids. So the start is refused, and names the port. This wasn't built.

## Estimates after an uneven split

Shards then differ twofold, and estimates of cost take them for equal. But the large ones have consecutive numbers, and a sample of 36 is spread evenly over the numbers. So it holds its share of the content to within 3%,
at every step of a split and from every start (`TestASampleOfUnevenShardsHoldsItsShareOfTheContent`). Counts themselves come from all shards. Weights would gain nothing that could be seen.

Changing the replicas to 3, 1 and 2 again can leave a search with 10 calls in place of 6. That costs only time.
