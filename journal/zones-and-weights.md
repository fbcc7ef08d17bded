# Zones, weights and warm replicas

## The problem

Placement knew only machines, so both replicas of a shard could be in one data centre. It gave every process as many shards, though machines differ
severalfold in speed and a search waits for its slowest. And a new replica got half of its shard's searches while nothing of it was cached.

## Zones

A zone holds at most its even share of a shard's replicas, rounded up. The rule has one place, `leader/zones.go`, and a replica that breaks it is moved like any other.

| Question | Chosen | Instead of |
|---|---|---|
| A machine with no zone | It is a zone of its own, and the status says so. | One zone for all such: naming the first machine's zone would put a replica of every shard on it. Ignoring zones until all have one: a forgotten flag would end the protection. |
| A zone that is down | It counts until it is drained. | Counting live zones: with two, the survivor would be asked to double its disks during the outage. |
| Which replica leaves in a move | The fullest of those whose place the receiver may take | The fullest: with two zones, half of all moves were impossible. |
| Zones of unequal size | After four machines of a zone find nothing to take, the round passes over the rest. | Trying each: the small zone stays fuller for good, so every round would look at every shard for every process. |

With two replicas in three zones, `TestTheZoneWithBothLeaders…` takes the zone that leads both etcd and the catalog. On three busy cores:

| The zone is | First complete answer | Push acknowledged | Push found |
|---|---|---|---|
| killed | 0.3 s | 2.4 s | 2.6 s |
| paused | 0.1 s | 1.6 s | 2.0 s |
| cut off | 0.1 s | 1.7 s | 1.9 s |

## Weights

Load is a process's share of the hashes, counted in the smallest shards, and divided by its weight. A move must leave its receiver below where its donor was, so balancing ends.
A move that only joins runs is allowed between equal weights alone, since otherwise it could undo one that balances.

`spur weigh` divides the work that searches were charged, which is the same anywhere, by the time that they took. It isn't automatic, and it rounds to tenths, since noise would move gigabytes.

## Warm replicas

The note of cached pages names files, and neither a half nor a twin that merged by itself has the same ones. So a new replica runs queries.

- It runs one for each MiB of its files, so a tiny one waits for nothing.
- Each round of half a second begins by asking the other replica for more. That call fails unless the other serves, so one mechanism also ends the warming when the shard needs it.
- Only a query's text is kept, in memory. It is run for an anonymous caller, so private code stays cold, and no one's rights are borrowed. Queries with `repo:` or `org:` aren't kept, since they would find nothing.
