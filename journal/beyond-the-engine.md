# What a full replica spends beyond its engine

## The problem

The engine takes about 0.6 ms a query, but the whole process took 2.2, and carried 400 queries a second where the goal is 750. **That goal and the p99 of 15 ms are still missed.**

All runs here are of [the benchmark](../docs/performance/shard.md), on a shard of four segments: 5,016, 2,615, 75 and 45 MB. Other work shared the machine's caches and its disk, and one build's CPU moved by a quarter between runs.
Each run began from the same note of cached pages, so counts of reads repeat within 1%.

| Share of the process's CPU, by `perf` | |
|---|---|
| The scan, without the kernel | 62% |
| The kernel's side of reads | 14% |
| Go's monitor thread | 6% |
| Merges, and counting dead bytes after the restart | 3% |
| The collector | 0.5 to 2% |
| The rest, which includes calls and Go's scheduler | 13% |

We had suspected page faults, but there are 0.04 a query until the process is overloaded. So most of the difference is the scan itself, which takes about twice as long here, with much the same profile.
Its queries are new, where the engine's benchmark repeats them, and we suppose that each wait costs it the processor's caches.

## Reads that keep their threads

A usual system call wakes the monitor, which gives the reader's place to another thread. A shard process has two threads to spare, so two short reads at a time now don't tell the scheduler (`disk/threads.go`).
The price is that a collection waits for such a read. After a sluggish one, reads are usual for 20 times as long. A disk that hangs for good can stop the whole process at its next collection, and twins must then answer.

These are alternate runs of 6,000 queries. The new build is 6c77aead with the change of 92ad8b87.

| Queries a second | | 42a7b6e1 | New |
|---|---|---|---|
| 150 | CPU a query, ms | 3.95 (not traced), 2.12, 2.30 | 1.92, 1.89, 1.88 |
| | Context switches a query | 25, 23, 25 | 11, 11, 11 |
| | p99, ms | 19, 25, 28 | 23, 25, 28 |
| 400 | CPU | 1.71, 1.73, 1.78 | 1.38, 1.66, 1.72 |
| | p99 | 43, 57, 346 | 29, 45, 52 |
| 500 | CPU; p99 | 1.56; 332 | 1.74; 514 |

At 300 a second, with only 7000a3e8 beside it, it took the CPU from 2.40 and 2.31 ms to 2.18 twice.

We didn't build asynchronous reads. Containers often refuse `io_uring`, and Linux's older interface needs `O_DIRECT`, so either would need a second way to read.

## The cache's policy

[Earlier trials](larger-than-memory.md#what-to-read-and-what-to-keep) took no account of what a page saves. A list of one page saves a whole read, and a page of a long list a twelfth. So we replayed the pages of 103,000 queries, mostly without cut-offs, against 1,850 MiB.

| Policy | Reads a query, in the last eighth | Of text | KB a query |
|---|---|---|---|
| Today's | 5.22 | 2.34 | 52 |
| Lists of one page skip the trial queue | 5.13 | 2.55 | 57 |
| Those of up to four do, and shorter ones last up to eight rounds | 5.08 | 2.79 | 81 |
| That, with a quarter of the trial queue | 4.95 | 3.02 | 80 |
| Today's, reading definitions' lists 64 KB at a time | 5.11 | 2.38 | 55 |

What lists gain, text loses. 5% fewer reads for half as many bytes again wasn't worth building.

## What else didn't pay

| Try | Result |
|---|---|
| Store only a sight's mixed words, and say in its table which are full (40f67160, which the next commit reverts) | Masking is the largest entry of the process's profile in Go, at 6%. The engine took 0.73, 0.81, 0.88 and 0.66 ms, against 0.69, 0.76, 0.85 and 0.69. With a branch for each block it was up to 13% slower |
| Leave out the check for nil that reads each page's first line | `perf` put 30% of masking there. The time was the same within 1% |
| A cut-off for literals too, in one overloaded run | 3.2 reads in place of 4.1, for the same CPU. It would add a round to the commonest searches |

Positions in lists, signatures of paths and reading lists in place weren't built.

## Every part of a query's time

These are by `perf`, at 468d911e with all brisk reads keeping their threads, and 5.3 reads a query. The client and the control processes had other cores.

| Ms of CPU a query | At 150 a second | At 550 |
|---|---|---|
| Lists, locations, matching and ranking | 0.85 | 0.78 |
| The kernel's side of reads | 0.34 | 0.22 |
| Checking and caching what was read; decompressing | 0.03; 0.03 | 0.03; 0.03 |
| Making sights; compiling the query | 0.14; 0.11 | 0.11; 0.07 |
| Calls, with their packets | 0.15 | 0.08 |
| Go's scheduler and monitor, and interrupts | 0.15 | 0.11 |
| Pushes and merges; the collector | 0.03; 0.01 | 0.01; 0.02 |
| Page faults, fetches and the rest | 0.02 | 0.01 |
| **All** | **1.86** | **1.46** |

The kernel's cache was dropped from another core, so the cost of reclaiming it is missing. The engine alone took 0.45 to 0.8 ms for queries that it repeated, and 0.65 to 0.95 for new ones, by how busy the machine was.
A read of memory takes 320 ns here, and 7 to 10 when many overlap. Masking with sights, the largest entry, already takes only 3 ns for each block.

About half of the slowest 1% verify 100 to 130 false candidates, which is the whole allowance: `foo.*bar`, or [a name made of common words](false-candidates-of-literals.md). The others are cheap queries that come in bursts, behind such a one or, we suppose, a stall of the disk.
Beside the last runs, a probe's single reads took 0.3 ms at the median, 1 to 5 at p99, and up to 47.

## Reads and waits

The benchmark had been wrong in two ways. It gave every regex a cut-off, though a gateway has none for one with a long literal: that hid about 1 read in 5. And a page that had once been read ahead in vain was never counted when it was read again.
Against those, [a restart lost much of the cache](bugs/a-restart-put-the-whole-cache-on-trial.md), and every run began with one.

These are counts for 12,000 queries after such a restart. A wait is a read that nothing had asked for ahead.

| Change | Reads | Waits: mean; p99 |
|---|---|---|
| A union asks for its parts' first lists together, a request that has often waited asks for an intersection's later ones, and a file's candidate blocks are read ahead without the text between | 4.21 to 4.12 | 2.74; 18 to 2.31; 14 |
| 8 candidates ahead in place of 32, until a scan has read 128 | 5.29 to 4.98 | The same |
| No candidates ahead, which we didn't keep | 5.29 to 4.80 | 2.72; 16 to 3.96; 49 |

On a busy core, two reads in five had gone the usual way, since both spare threads were waiting to run again. Letting a third keep its thread took the context switches of a query from 8.2 to 6.0 at 650 a second, and its CPU from 1.22 and 1.20 ms to 1.15 and 1.06.
We kept that only for a brisk disk. With four or six threads in all, the results were no better, and noisier.

| Not kept | Result |
|---|---|
| Ask a shard of a wide round for two hits, or one, in place of three | 9 or 21% fewer reads, and 3 or 9% less CPU. But half or all of the searches with hits would need another round, and an owner couldn't join its shards' answers |
| A cut-off for every query | About 30% fewer reads. Every search would first wait for the slowest of 36 shards, and a replica already carries over three times its share |
| A trial queue of a 32nd, a memory of evicted pages, and more credit for short lists, in a replay | 11% fewer reads, for 44% more bytes |
| Reads of at most 64 KB, in that replay | The same reads, and 12% fewer bytes |
| Sample a list in one piece, and not four | 5% less CPU, but the slowest hard query went from 25 to 42 ms. For rare lists only, no gain |
| Clear only the used words of a request's sights | Sights and clearing went from 11.2% of the profile to 11.9 |
| Don't gather a large cover; gather 10 or 46 candidates in place of 22; sample a second list sooner or later | Each within 4%, and mostly worse |

## Before and after

These are alternate runs, each after a restart with the note of 100,000 other queries. Other changes lie between the builds too. The machine's load moved the waits more than the build did.

| Queries a second | | 8451b820 | 0f03a5f2 |
|---|---|---|---|
| 150 | Reads; KB a query | 4.9 to 5.0; 84 | 3.8 to 3.9; 37 |
| | CPU a query, ms | 1.67, 1.88, 1.64 | 1.57, 1.81, 1.71 |
| | p99, ms | 16, 24, 16 | 19, 23, 18 |
| | The disk's own p99, by the probe | 0.8, 3.2, 0.9 | 2.3, 3.1, 1.4 |
| 600 | CPU | 1.68, 1.41, 1.39 | 1.44, 1.40, 1.18 |
| | p99 | 7% timed out, 500, 103 | 508, 212, 42 |
| 750 | Timed out, of 12,000 | 6, 1,564, 2,599 | 1,162, 2,792, 0 |

So the fewer waits didn't show in the p99 at 150 a second. In a calmer spell, two runs at 650 a second had a p99 of 33 and 49 ms.

## What limits it now

The floor is 0.09 ms of CPU. The engine is at 5 to 9 times that, and the process at 12 to 22, by its rate and the machine's load. 750 queries a second need about 1.1 ms.
Near that rate the process is unstable. Once a stall has left a backlog, each query seems to cost more, and the backlog can last until queries time out. A gateway would hold searches back by then, but the benchmark has none.

The next steps would be to bound the scans that a process has begun, and to index the 6-grams that the slowest literals lack.

## On 1 GB

The whole process had one core, 1.2 GB of real code and 150 queries a second. The builds ran one after the other, with the same seeds, and the answers weren't checked.

| CPU a query, ms | d26cf91 | 6c77aead |
|---|---|---|
| Fresh | 1.75, 1.62, 1.68 | 1.13, 0.87, 0.83 |
| 3% dead | 7.3, and 9% timed out | 1.05, 1.00, 1.13 |

## Timing d26cf91 on the full shard

Its segments are of the same format. We wrote the events of each run out, built d26cf91's runs from those, and compiled `shard engine` into its tree. Its process can't follow this cluster's log, so only its engine was timed.
