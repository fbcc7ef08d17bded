# A shard that is larger than memory

## The problem

A full-size replica stores 9 GB and has under 4 GB of memory, one core and about 2,500 reads a second. It had never run on real code under such
a limit. Its cache had an eighth of the memory. The kernel's stood behind it, held the same pages again, and lost them to every merge.
A posting list was read a page at a time.

All runs below are of [the benchmark](../docs/performance/shard.md), with 3.5 GB, on a shared machine, once each. They were made while the
lists were still changing, so compare only within a table. Counts of reads repeat within a few percent, and waits don't.

## What to read, and what to keep

A trace of the pages that 48,000 fresh queries touched was replayed against simulated caches. With none, a query reads 156 pages.

| Reads a query, with 2.4 GB of cache (1 GB) | Trial and main queues | With counts and a ghost queue | Least frequently used |
|---|---|---|---|
| A page at a time | 10.9 (27.5) | 10.8 (27.4) | 11.3 (24.8) |
| A list in one read of up to 64 KB | 7.9 (16.5) | 7.8 (16.6) | 8.2 (15.4) |
| Up to 256 KB | 7.8 (15.7) | 7.7 (16.0) | 8.1 (14.8) |
| Up to 1 MB | 7.8 (15.6) | 7.8 (15.9) | 8.0 (14.7) |
| 256 KB, and a file's nearby blocks together | 6.8 (13.6) | | |

The guess had been that a better policy was needed. It hardly matters; the size of the cache and of a read do. Of the 7.8 reads, 5.6
were text, and most of that false candidates, which only better plans and cut-offs remove.

Live, reading 4, 16 or 48 KB of a file's following text with a block gave 5.7, 5.6 and 5.7 reads. Reading ahead by a quarter of the candidates seen, and not
by as many, saved 2%; the longer lead stays, for disks slower than this one.

## One cache, without direct reads

`O_DIRECT` would end double caching outright. It wasn't built: read-ahead would need threads of our own, and a small shard on a large machine would
go to disk for a file that it had just written. The cache instead takes nearly all spare memory, which leaves the kernel's about 320 MB. Merges and scrubs
go only through that, so they can't push out a hot page.

Such a cache must give memory back, since a merge of locations takes 500 MB at once. It looks five times a second, and before any large allocation.
Processes on one machine don't know of each other, so each may hold 16 times what is still spare. That is the dynamic threshold by which switches share
a packet buffer: the largest cache shrinks first, and all end up equal.

## Mapped files against explicit reads

Commit c5c8dca has both losers. With `SPUR_TRY_MAPPED` it maps the files, asks for lists of up to 256 KB whole, and copies and checks a page at each use.

| From cold, with the disk capped | Explicit | Mapped |
|---|---|---|
| Failed in the first 15 s, of 2,239 | 261 | 2,090 |
| From 75 to 105 s: the kernel's count of reads a query | 10 | 16, which is the cap |
| There: p50; p99 | 2.8; 115 ms | 62 ms; 2% failed |

Mapping never caught up with the disk in that time. It faults a long list in a page at a time, which more advice might have mended. But it can't see or
bound its own waits for the disk, and that turned out to matter (below).

## One segment against capped ones

With `SPUR_TRY_CAP_MB=1200` the same content lay in 11 segments. Then they were merged.

| Disk not capped | One | Capped |
|---|---|---|
| Reads a query | 7.2 | 16.8 |
| CPU a query | 2.3 ms | 3.2 ms |
| p50; p99 | 1.9; 48 ms | 3.3; 60 ms |

Every segment has its own copy of each list to fetch, so capped segments alone would use the whole disk. Segments stay uncapped. The price is that a full
merge leaves a cold cache. A shard [in steady use](upkeep.md) has one large segment and about ten smaller ones, which lies between these and wasn't measured.

## A cut-off for literals

The benchmark sends the cut-off that a sample of 36 like shards would give (`--cut-offs`, `--cut-off-literals`).

| Cut-off for | Text verified | Reads a query | CPU | p99 |
|---|---|---|---|---|
| Nothing | 56 KB | 7.2 | 2.32 ms | 48 ms |
| Regexes, as the gateway does | 42 KB | 5.7 | 2.31 ms | 48 ms |
| Literals too | 35 KB | 5.2 | 2.20 ms | 47 ms |

The regexes' round pays for itself in reads. For literals it saves 9% more, and would add a round trip to the commonest searches, so they go without.
A cut-off needs hits, and 55% of queries have none on a shard. The model is cautious: a real sample would often find a better rank than this shard has.

## What went wrong

- The first benchmark refused 1.8% of queries. It took "no hit within the allowance here" to mean none on 2,000 shards. It now knows beforehand whether the shard has any match.
- Cold, in 11 segments, beside a merge and with the disk capped, nearly every query timed out, and the process grew to 3,700 threads, each waiting in `pread`.
  Reads in flight are now bounded, and scans of large files slow down while searches wait for the disk.
- One export used the whole disk: beside it, a scrub and 350 MB of pushes, the p99 was 170 ms. An export now rests after its reads while searches wait for the disk.
  That made it four times slower there, and the p99 beside it and a scrub 16 ms.
- A page counted as used again after 16 others had come in. With whole lists, one search did that by itself.
- A cold start still fails queries for some seconds. Reading the hot pages before serving would mend that, but would lengthen the outage of a shard that has no twin. It wasn't built.
