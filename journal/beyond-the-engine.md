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

## What limits it now

The floor is 0.09 ms of CPU. The engine is at about 6 times that, and the process at 15 to 21. 750 queries a second need about 1.2 ms, and no function of the scan takes over 7%.
So it needs fewer questions to the lists, which fewer segments or a new format would give. The slowest waits are also those of queries that read the disk many times in turn.

## On 1 GB

The whole process had one core, 1.2 GB of real code and 150 queries a second. The builds ran one after the other, with the same seeds, and the answers weren't checked.

| CPU a query, ms | d26cf91 | 6c77aead |
|---|---|---|
| Fresh | 1.75, 1.62, 1.68 | 1.13, 0.87, 0.83 |
| 3% dead | 7.3, and 9% timed out | 1.05, 1.00, 1.13 |
