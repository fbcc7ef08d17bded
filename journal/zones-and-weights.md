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

With two replicas in three zones, `TestTheZoneWithBothLeaders…` takes the zone that leads both etcd and the catalog. It logs these times, and asserts none. These are four runs on three cores:

| The zone is | First complete answer | Push acknowledged | Push found |
|---|---|---|---|
| killed | 0.1 to 0.3 s | 1.7 to 2.4 s | 1.9 to 2.6 s |
| paused | 0.1 s at most | 1.6 to 1.8 s | 1.9 to 2.6 s |
| cut off | 0.1 s at most | 1.7 to 2.7 s | 1.9 to 3.0 s |

A fifth run shared those cores with two other clusters, on a machine whose load was 150. Its paused zone cost a push **5.9 s**, which misses the goal of 5 s. The cause wasn't found.

### Gateways don't prefer their own zone

The first design had gateways prefer their zone's replicas, and each zone's gateways divide the routes. Neither was built. This is arithmetic, and wasn't measured.

- With two replicas in three zones, a third of the shards have none in a gateway's zone. A search waits for its slowest call, so it gains no time.
- A route has one owner, so an owner that preferred its zone would put all of a shard's wide searches on one twin.
- Dividing the routes in each zone triples every range. With 8 gateways and 500 routes, departures would be 25 ms apart where they are 16, and gateways would send nearly twice the packets.

It would save traffic between zones, and with a replica in every zone also a round trip. A twin that is over a quarter slower, for whatever reason, already gets fewer calls.

## Weights

Load is a process's share of the hashes, counted in the smallest shards, and divided by its weight. A move must leave its receiver below where its donor was, so balancing ends.
A move that only joins runs is allowed between equal weights alone, since otherwise it could undo one that balances.

`spur weigh` divides the work that searches were charged, which is the same anywhere, by the time that they took. The first version read that time from `Work.busy_us`, which no real shard sets, so it never had a measurement. Its unit test passed, and only following the manual showed it. It isn't automatic, and it rounds to tenths, since noise would move gigabytes.

## Warm replicas

The note of cached pages names files, and neither a half nor a twin that merged by itself has the same ones. So a new replica runs queries.

- It runs eight for each MiB of its files, and 8,000 at most, so a tiny one waits for nothing.
- Each round of half a second begins by asking the other replica for more. That call fails unless the other serves, so one mechanism also ends the warming when the shard needs it.
- Only a query's text is kept, in memory. It is run for an anonymous caller, so private code stays cold, and no one's rights are borrowed. Queries with `repo:` or `org:` aren't kept, since they would find nothing.

Two replicas with 1 GB of real code each were restored with warming, or restarted without it. These are their process's reads in the next 290 searches of the cluster, for words that had been drawn anew.

| Warming | With it | Without |
|---|---|---|
| One query for each MiB, drawn at random | 9,920 and 4,108 | 12,044 and 4,996 |
| Each recent query once, about 2,400, in a second | 3,128 and 2,870 | 3,442 and 5,672 |

The gain is small and noisy, since a new word mostly reads text that no earlier one did. It wasn't measured on a shard that outgrows its memory, which is where a miss costs time.
