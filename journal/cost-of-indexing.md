# What indexing costs

**The aim of 20 MB/s on one core is narrowly missed for an import,** and a trickle of small pushes gets about half of that.

## The roofline

`BenchmarkIndexing` counts staging, applying and every merge. At 1b70382 an import took 53 ns a byte, in a flat profile:

| Compressing | Grams | Words, marks, shapes, capitals | Sorting and writing new lists | Merging lists | Definitions, classes, the kernel |
|---|---|---|---|---|---|
| 10 | 5 | 7 | 10 | 14 | 7 |

A probe showed that this machine retires 6 to 9 simple instructions a nanosecond. A byte makes about 0.6 postings, and by a count of the loops' instructions each merge of one takes about 60.
So loops that go a byte or a posting at a time end near 30 ns a byte, and the rest would need vector instructions. Small pushes took 124 ns, of which 38 were the lists of small indexes, most with two or three postings.

## Changes

| Change | Alone |
|---|---|
| The compressor chooses among its guesses by arithmetic, and notes six positions of a match in place of all | 9.9 → 6.0 ns a byte, for 0.36% more compressed text |
| One routine finds a block's slots, once. Kept slots are sorted into buckets and take half the memory. Signatures move in tiles of 64 bytes | Staging small pushes: 65 → 41 ns a byte |
| Lists are decoded and renumbered in one loop, placed by rank in a bitmap, and encoded in a register if they fit one | Merging small pushes: 89 → 64. Large merges: nothing that the noise didn't hide |
| Postings reach their bins a cache line at a time, through one log | Their scattering: about 5 → 3.5 ns a byte, and a quarter fewer bytes allocated |

Those are single runs on five projects that I tuned on. These are three alternate runs of each version on 570 MB of four others (Django, Qt, Geode and Moby), on a machine with twice as much work as cores.
The second column also has the policy for [fresh parts](quiet-shards.md) that came at the same time.

| MB/s | 1b70382 | 54700d81 |
|---|---|---|
| An import | 12.3, 14.2, 18.9 | 17.2, 17.3, 18.3 |
| 35 pushes of one file a second, with searches | 7.6, 6.5, 7.1 | 10.4, 9.5, 11.8 |

On an idle machine and Go's own source, an import went from 16.6–18.4 to 18.4–18.5, those pushes from 8.7–10.2 to 12.8–13.9, and two a second from 7.2–8.1 to 8.7–9.1. A cluster was under load on eight other cores during the newer version's runs only.

Later, 06d00827 decoded a merge's lists with vectors, wrote their lows four at a time, and asked ahead for the log of postings. Those weren't timed apart. In three alternate runs on a busy machine, that import went from 16.6, 15.9 and 15.1 MB/s to 18.1, 16.1 and 16.9.
On a quieter one, with both builds on one core, Go's source went from 21.7 to 22.6.

## What didn't pay

| Tried | Result |
|---|---|
| 3.5 MB of text waits for an index in a searched shard, in place of 1 | Merging fell by 8 ns a byte, and copying what waits rose by 9 |
| Parts rest 16 times as long before a merge for a half | 14% less CPU, for two more segments in every search |
| A line of 16 postings for each bin, flushed to the bin's own slice | No gain: the misses moved into the copy |
| Those lines chained in one log | Worse. Following the chain made each miss wait for the last |
| No lazy matching in the compressor | 4.6% more compressed text, for a tenth of its time |
| Finding capitals and long runs without branches; skipping the compressor's other guesses after a long match | Each within the noise of a benchmark of that loop alone |

Not tried: vector code for grams, marks and shapes, and renumbering an index of paths at a merge in place of making it anew.

## Segments alone, in version 1

These stood in the manual. They are for one core of a shared Intel Xeon VM, with 974 MB of 14 open-source repositories, and leave out checking each read.
`go test ./internal/index/segment -run '^$' -bench NAME -corpus DIR` gives today's.

| Benchmark | Measured |
|---|---|
| `Index`, with `-shards 8` | Stored 0.746 of the content: text 0.33, lists 0.40. Built 45 MB/s, and 28 with two merges |
| `Search` | The first 100 files in 0.22 ms for fixed queries and 0.34 for fresh ones, and every file in 2.8 ms |
| `Cold`; `BuildPush`; `Open` | A rare literal in 6 or 7 µs; two files of 8 KB in 80 µs; a segment of 358 MB in 2.2 ms |
