# Keeping bulk indexing behind searches

The gate described here is replaced by [one measure of cost](one-measure-of-cost.md).

## The problem

During a force-push of 2 M files, search p99 went from 28 to 570 ms. Merges were 51% of shard CPU and staging 31%, on
every thread. Go has no priorities, and while all threads are busy it preempts and polls the network only every 10 ms.

## Options

Each row is one run of `spur-lab scenario force-push` with 600,000 files, 200 searches and 100 pushes a second, on 16
shards in 4 processes of 4 threads. The 32-vCPU VM had other load, so the runs marked alike ran side by side.

| While searches arrive, bulk work gets | Pair | Search p99, ms: before, during | Searchable after | Commit |
|---|---|---|---|---|
| Every thread | A | 35, 84 | 6.3 s | |
| | B | 7.4, 129 | 7.1 s | |
| A third, which is one thread of four | A | 34, 31 | 21.5 s | 354f17b |
| **Half** | B | 7.3, 45 | 10.1 s | 7ba7595 |
| | alone | 8.4, 19 | 7.3 s | |
| | alone, 8 threads each | 7.0, 20 | 4.3 s | |

A third met the goal of 2x, against a noisy baseline, but at that pace 2 M files would miss the goal of 60 s. So it is
half, which still misses 2x, by most when the machine itself runs out of cores, as in pair B. A process's gate can't see that.

Running bulk work on threads at nice 10 was also tried. It halved the p99 (103 to 53 ms), but a saturated machine then
refused 17% of searches. We suspect that a starved thread held up locks or the collector, and have no run to compare it with.

## How

`index/pace` is one first-come queue for a process. A merge waits for a new turn every 250 ms, so a long one neither
keeps its core when searches begin nor starves a push. Its first 10 ms are free, so small merges never queue. A batch of a
push keeps its turn to the end, because it takes the push's lock: pausing there could leave every turn held by a batch
that waits for that lock.
