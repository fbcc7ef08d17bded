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
merge leaves a cold cache. A shard [in steady use](upkeep.md) has one large segment and about ten smaller ones.

We later ran all three on 10.8 GB, with the disk capped. The capped run was on an overloaded machine, and before the next section's change.

| 3.5 GB, 150 queries a second | One | Ten, as the policy leaves them | Twenty, none over 1.1 GB |
|---|---|---|---|
| Reads a query | 5.3 | 7.3 | 16.8, which is all that the disk can do |
| Two minutes after a cold start | not run | none timed out | 8% still timed out |

That settles it against caps. But we had published the figures of one segment, which a shard has only just after a full merge, and ten cost 40% more reads.

The policy could leave fewer. In [its model](upkeep.md), a shard has 6.1 segments over 128 MB, and uploads 4.8 times what is pushed. Merging such a segment once the smaller ones reach 3, 2 or 1 times its size,
and not 7, gives 4.6, 3.8 or 3.1 of them, for uploads of 5.1, 5.3 or 6.0. Those were variables in an uncommitted test. We kept 7, since uploads may be at most 5 and even one segment misses the goal for 2 GB.

## Cached lists first

With several segments, a term is absent from most, and each took two or three reads of its rarest lists to show that. Those are the lists least likely to be cached.
An intersection is the same in any order, so charges can't tell which was used. Lists on disk now wait for the cached ones, and a cached list
is decoded first if it has at most 2,000 values more than the rarest (518b5b1).

| Ten segments, 2.2 GB of cache | Reads a query | |
|---|---|---|
| Rarest first | 8.4 | |
| Asking about every list, and then sorting | 6.8 | Asking took a tenth of the CPU, in misses of the processor's cache. Not committed |
| The same, with 8,000 values | 6.7 | |
| **Asking only about the list that is next** | 7.0 | That list's page is about to be touched anyway |
| That, and 2 KB of following text in place of 16 | 7.1 | 18% fewer bytes, which aren't what runs out |
| That, with 16 KB and a cut-off for literals too | 6.3 | |

Lists are still over half of the reads, and text two fifths.

## A cold start

In ten segments, a replica that starts cold wants several times the disk's reads, and 1,100 queries timed out in 45 s. Searches can fill the cache only 11 KB at a time.
We had put off reading the hot pages first, since it lengthens the outage of a shard with no twin. But that shard was failing its queries for as long anyway.

So a replica notes its cached pages in a bitmap, and the next process reads them back for up to 30 s before it serves (7665d0e). One note's 2,193 MB came to:

| Pages that a read may pass over | Reads | MB read | Seconds, at 2,500 reads and 100 MiB |
|---|---|---|---|
| 0 | 114,000 | 2,193 | 46 |
| 4 | 56,000 | 2,634 | 26 |
| **10** | 38,000 | 3,189 | 32 |
| 20 | 28,000 | 3,847 | 38 |

We chose 10 beforehand, as the gap that takes as long as a read. That supposed that the two limits add up. Here they don't, and 4 would be some seconds quicker; it wasn't run.
The reads that bring the most pages go first, so the limit of 30 s loses little.

A note names files by digest, so it does nothing for a new replica or for the output of a full merge. Both still start cold. At 250 queries a second, a new replica of 722cd594 failed 193 of its first 3,765 queries. A merge could carry over which lists were hot, but the cache has no room for both copies.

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

## Other features, at e3d636f

    spur-lab shard features --server URL [--private-repos 100000]

Milliseconds over HTTP, with enough memory and one request at a time: the median and the worst for 20 common names such as `toString` and `malloc`.
The small shard holds [925 MB](beside-zoekt.md#earlier-releases-on-1-gb-of-real-code). Each shard process has one core. One run each of e3d636f, at load averages of 23, 5 and 14.

| | Full size, ten segments | One segment | Small |
|---|---|---|---|
| A page of 50 files | 5.7, 8.3 | 5.5, 8.2 | 4.4, 7.9 |
| The same, for a caller with 100,000 private repositories, of which 106 have files here | | 5.7, 7.4 | |
| Its 20th page | 5.4, 15 | 5.3, 15 | 4.7, 9.3 |
| `symbol:` | 3.6, 5.1 | 3.7, 4.7 | 2.6, 4.5 |
| With `repo:` of the first result | 4.3, 82 | 5.4, 80 | 3.8, 8.9 |
| A count | 176, 592 | 288, 806 | 54, 181 |
| A file's view | 1.8, 2.1 | 1.9, 4.1 | 1.5, 3.6 |

The small shard's whole cluster, on one core, answers 2 s after a restart. Upgraded from 3d6f28c, it answers after 10 s and has indexed everything again 51 s later.
