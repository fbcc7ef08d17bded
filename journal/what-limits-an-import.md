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

## Fewer objects

The counters of the earlier runs showed Garage's hosts 45% busy, mostly in the kernel, whatever the bytes. Two causes were ours: the hosts had run with two threads, where `deploy/garage.service` gives sixteen, and on a disk whose sync cost three times the usual.
The third was the count of objects. At the goal, groups of 8 MiB and the pushes of over 2 MiB would make at least 120 a second, and that store had been seen to take about 80.

| Change | Gain, alone |
|---|---|
| Groups are spaced by the cluster's bytes a second, may have 16 MiB, and then take pushes of up to 8 MiB | On real machines a write had 11 MB on average, where it had had 4 |
| A feeder sends a shared slice once, and a shard process keeps it for the group's later entries | Not measured alone. Larger groups would otherwise have sent it in several ticks |

## On real machines again

One run had 1,008 shards, 16 gateways, 8 loaders and `--repos 225000`. Its 14.5 million files were searchable in 87 s: **167,000 files and 252 unique MB a second.**
These costs are of whole machines, their tunnels included. They are read from the mean load of each role, so they are rough.

| Role | CPU a file | Cores at 240,000 files a second | The standard cluster has |
|---|---|---|---|
| Loaders | 65 µs | 16 | 32, with eight |
| Gateways | 170 µs | 41 | 64 |
| Garage | 80 µs | 19 | 28 |
| Both replicas | 700 µs | 170 | 500 |
| The leader's fold, which has one core | 3.8 µs, or 240 for a push | 0.9 | 1 |

For the first minute the store was the limit. A write took 2.4 s, and Garage logged about 2,500 timeouts, most of them for two hosts. A longer `rpc_timeout_msec` should spare those retries, but [every request would pay it](slow-disks-and-paused-hosts.md#the-store) while a host is paused, so it stays.
Then the bytes had ended and a quarter of the repositories were left, since the loader kept as many forks in flight as origins. Those went at the leader's 3,500 a second.

| Change after that run | Gain, alone |
|---|---|
| Twice as many forks are in flight | Not measured |
| An entry may publish twice as many pushes as it accepts | Not measured. With one limit, 9,000 stayed pending while shards were idle, and looking at them took a sixth of the leader's CPU |
| The fold doesn't look for a new id's rows, nor decode an entry's pushes for its hash | 81 to 115 µs a push became 62 to 79 (`BenchmarkImport`, three runs on busy cores) |
| Another core reads the commands' results, names and owners ahead | Then 53 to 61 |
| Pushes, new tokens and other commands take turns | None for the import. Removals had waited 1.7 s behind it, and 3 s behind 135,000 new tokens |
