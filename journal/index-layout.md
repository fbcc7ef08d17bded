# The layout of the index

**Problem.** A shard holds 10 GB, and a replica can spend about 2 ms of CPU on a query. Index and text together may take
0.8 of the content, and even that won't fit in a machine's memory. The textbook index, trigrams to files, is tiny, but its
false candidates are the large files, which have every trigram: for an absent literal it reads 79 MB of every 894.

All times are for one core of a 32-vCPU Intel Xeon VM, shared with other load. Runs differ by 10 to 20%, so only counts
and large ratios mean much. "Real" is 14 open-source repositories: 974 MB unique, of which 894 MB is text.

## First, a throwaway prototype

It compared layouts in memory on the real text, with 195 queries. Sizes are shares of the text, and the total includes LZ4.
The last column is for 11 copies of the text, and ~ marks an estimate.

| Layout | Index | Total | First 100 files, ms | The same at 9.8 GB |
|---|---|---|---|---|
| trigrams to files (codesearch) | 0.09 | 0.36 | 51 | ~400 |
| trigrams to positions (Zoekt), 2 or 4 rarest | 1.69 | 2.04 | 1.93 or 1.41 | 15 or ~10 |
| trigrams to 512 B blocks | 0.44 | 0.89 | 0.56 | 3.2 |
| trigrams to 2 KB blocks | 0.25 | 0.60 | 0.85 | 4.0 |
| trigrams to 8 KB blocks | 0.15 | 0.44 | 2.77 | ~14 |
| the same, with masks of next byte and position | 0.51 | 0.81 | not timed | |
| sparse grams of 3 to 16 bytes, to files | 0.48 | 0.75 | 6.14 | ~34 |
| the same, to 2 KB blocks | 0.86 | 1.21 | not timed | |
| sparse grams of 3 to 8 bytes, hashed, to 2 KB blocks | 0.52 | 0.87 | 0.47 | 1.5 |
| trigrams and all 6-grams in 4,096 slots, 2 KB | 0.47 | 0.82 | 0.67 | ~3.6 |
| **trigrams and sampled 6-grams, 2 KB** | 0.46 | 0.81 | 0.51 | 1.6 |

No encoding of positions got under 1.30. Hashed sparse grams tied with 6-grams, which are smaller and simpler. A line of
megabytes has every gram, so such lines got Bloom filters, which cut a rare identifier's false reads from 1,275 KB to 57.

## Then both finalists, in the real code

Trigrams alone are 7b20d6f; it intersects 16 lists where the winner uses 8. `BenchmarkSearch` runs the 189 fixed ordinary
queries and 1,000 fresh ones, and stops at each file's first matching block. "Generated" is 3.8 GB (`-generate 40000`,
with the generator of that day).

| | Trigrams alone | With 6-grams |
|---|---|---|
| stored, of the real 974 MB in 8 shards | **0.55** | 0.74 |
| indexing with two merges, MB/s (before tuning) | **36** | 23 |
| real, first 100, fixed and fresh, µs | 522, 658 | **228, 335** |
| real, first 10 (a tenth of the work at 10 GB), µs | 314, 292 | **88, 85** |
| real, an absent literal, µs | 392 | **21** |
| generated, first 100: µs (the first on a busier machine), and false blocks | 3,010, 792 | **537, 130** |
| real, pages missed with the cap: index + text | **2.2 + 8.2** | 4.4 + 6.8 |
| generated, pages missed with the cap | 18 + 58 | **15 + 18** |

**Chosen: 6-grams.** Trigrams alone would take about 3 ms at 10 GB, and 6-grams under 1. I expected the smaller index
to win once memory was capped. At 1 GB it just does, but at 3.8 GB each of its false blocks is a disk read, and it loses by 2.4 times.

The cap was not a cgroup. `BenchmarkDiskReads` evicts the file before each query, asks the kernel which pages came in,
and plays them through an LRU cache of 0.35 of the content. That gives counts, not waits. Misses of text are few because
docs are in rank order, so queries that stop early all read the same start of the file.

## What else was tried

| Block size | Stored, one shard | First 100, fixed and fresh, µs | Every file, fixed, µs |
|---|---|---|---|
| 1 KB | 0.89 | 183, 281 | 2,020 |
| 1.5 KB | 0.80 | 197, 293 | 2,246 |
| **2 KB** | 0.74 | 215, 304 | 2,557 |
| 4 KB | 0.62 | 301, 404 | 3,776 |

I meant to spend the spare 0.04 on smaller blocks, but they buy under 10%. What is left are mostly true matches, and
blocks where a regex's literals are all present, whose number hardly changes with size.

Intersecting a conjunction's 4, 6, 8, 12 or 16 rarest lists left 117, 77, 72, 72 and 71 false blocks for a fresh query. It uses 8.

## Decided by reasoning, without a rival

- **The tables are built into the program**, not trained for each segment. Segments with different tables can't merge
  without indexing again, and a new shard has nothing to train on. The risk was overfitting, since the first tables came from the
  repositories that we measure on (the [present ones](block-compression.md) don't). Training without four of them made those four 0.005 to 0.016 larger, and moved their
  false blocks by under 3%. Generated text, with its invented words, takes 0.84.
- **Six bits a byte** make a trigram its own slot, with no hash table, and keep the extractor's state in the L2 cache.
- **Lists meet in windows of bits**, not through a tree of cursors, so a call is paid for up to 4,096 blocks and not for
  each. A window starts at 64 blocks and doubles while the caller reads on, because a fetch asks about one doc.
- **Checksums are checked lazily**, a page at a time, so opening reads 72 bytes. Text has its own, checked at each read:
  about 5% of a search, and no second disk read for a cold block.
- **Reads return no errors.** Any access to a mapping can fault, so callers need `Guard` anyway, and bad checksums take the same way out.

## Small segments: my worst guess

A push must be indexed in microseconds, so new text first had only a Bloom filter beside each block, the same as a long line.
I reckoned 10 ns a probe, and never timed it cold. Then the limit rose from 256 KB to 4 MB, to make loading cheaper. On a cluster of
16 machines, probing those filters was 45% of the shards' CPU: each is two cache misses, in a different page from the last.

Now the filters have one size and are stored transposed, a row for each bit (ceb517f), so a literal reads a few runs of 256 bytes.
They are ordinary bitmaps, and go through the same windows as lists.

| `BenchmarkCold/4MB`, 19,000 runs | A filter beside each block | Rows |
|---|---|---|
| a rare literal, first touch of each page included | 649 µs | **11 µs** |
| false blocks | 0.31 | **0.03** |
| building a push of 16 KB | **62 µs** | 79 µs |

With a fixed 8,192 rows a one-line push took 8 KB, and a test of the merge policy caught the shard rewriting itself for that
"waste". Rows are now folded in half until they are no larger than the text (242d0f6).

## Making indexing faster

`BenchmarkIndex` on the real text in 8 shards, with two merges. MB/s for the build alone, and for all of it:

| Step | Build | All |
|---|---|---|
| first version: a chain of chunks for each slot (f1d6a62) | 37 | 22 |
| a two-pass counting sort, and no sorting for lists that end as bitmaps (1009ddc) | 46 | 27 |

Fusing the decoding, renumbering and sorting of a list into one loop took 6% off a merge. That didn't pay for the extra code.
A merge runs at about 150 MB/s, only 3.4 times as fast as a build. I had guessed 8: it copies the text, but still decodes,
sorts and encodes every posting. In segments of a megabyte the cost of each list dominates, so new text waits in small,
unindexed segments until there are megabytes of it. Looking up an id costs about 2 µs for a miss in 16 tiers, and 4% of
a bulk load; a table in id order would remove that, and was not built.
