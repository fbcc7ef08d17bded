# What limits an import

## The problem

[An import on real machines](packers.md#on-real-machines) ran at 97,000 to 114,000 files a second through 8 gateways. The goal is 240,000 through 16. A push waited 1.4 s for the store, and 0.6 s in the catalog.

`spur-lab corpus load --repos 4000` through one gateway and three Garage hosts gave this CPU for each file, in one run on five busy cores:

| Loader | Gateway | Garage | Catalog and etcd | A replica, of 500 |
|---|---|---|---|---|
| 68 µs | 70 µs | 68 µs | 33 µs | 268 µs |

A third of the gateway's is zstd, and so is a third of the loader's. Neither has another large part, so we looked at what may be in flight, and at what grows with the backlog.

## Writes in flight

A test with its own clock gives a gateway 1,000 clients, and a store that takes a second for any write.

| | MB a second, three runs |
|---|---|
| **Four groups at once** | 42 to 45 |
| Twelve, if they are full (6dd566f5) | 117 to 120 |
| And a large push gives its memory back before its last write | 118 to 120, so it was left out |
| Four to twelve, by the store's pace (f0de3c85) | 100 to 102 |

**Twelve was wrong for a small Garage.** On real machines the import took 43 s, where it had taken 27. Those were other machines, and one run each.
Garage's own calls time out after 500 ms in `deploy/garage.toml`, which a block of 4 MB then missed. It answered 5,100 requests with 503, and Spur sent each such write at once to the next of 14 hosts.
So after two such answers a request now pauses between hosts. We also let the number of writes grow only while they took no longer. The import then took 29 to 31 s with no failed push, against 25 to 27 at 42a7b6e1.
Garage still logged 1,819 timeouts against 130, and no real store had shown a gain, so we went back to four.

Sixteen gateways need only 20 MB a second each, so four writes weren't the limit. The store is the likelier one.

## Work that grew with the backlog

| What | Change | Gain, alone |
|---|---|---|
| Each decision of the leader looked at the shards of every pending push | It begins at the shard that held the push back last time | 73 to 86 ms became 14 to 17, with 10,000 pending (`BenchmarkBacklog`) |
| A push that was staged early made all before it exceptions in each report | The watermark goes where it leaves the fewest | Not timed. Reports were 6% of a shard process's CPU |
| Each slice looked through all staged pushes for any that lacked content | Those have a set of their own | Not timed. It was 10% of a shard process's CPU in a flood of tiny pushes |

## The leader's rate

`test/floods/run … leader --phase 12s` on 8 idle cores accepted 6,735 to 6,874 pushes a second at 42a7b6e1, and 6,507 to 6,829 at fa35a8a8, in three alternate runs. So the goal of 6,000 had already been met, and the earlier misses were the busy machine's.
With 2,400 connections they gave 6,993 to 7,634, and 6,592 to 7,792. That flood has four shards and a short backlog, so none of the changes above shows in it.
