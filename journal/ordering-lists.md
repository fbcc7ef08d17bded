# Planning without sampling every list

## The problem

A plan may owe nothing to what its caller can't read, so [sights](sights.md) sampled each list of each term in each segment, only to learn its size. On 9.9 GB of real code in ten segments, that was 56% of a member's query, which took 2.9 ms.

## The design

A built-in table says what share of other code's blocks has each slot, in a byte. Another does so for paths. They order a term's lists, and only the first is sampled. If that proves over three times as common as the next is expected to be, the next is sampled too.
The others are asked only about blocks in sight. The tables add 2.3 MB to the binary. They come from Debian's packages and Spur's dependencies, and not from the benchmark's repositories.

| Option | Why not |
|---|---|
| Stored lengths | One hidden block could tip a plan |
| The shard's own counts of live public blocks | Each death would have to find its file's slots again |
| Those counts as of the last merge | They would tell of files that were deleted since |
| The table, with no sample | In a prototype, one query went from 18 ms to 1.3 s |

Sampling had a second use, which we nearly lost. A list with nothing in sight was read once in a request, so no query could multiply what its hidden blocks cost. An unsampled list could be read for each term and each stretch.
So a list is sampled after all at its seventh read.

## Each change

`spur-lab shard engine` ran the builds at the same time on neighbouring cores of a busy machine, on the queries that we tuned on. Pairs agree within about 3%, and rows differ by more than that. Each row is against the build before it.

| Change | Commit | ms of CPU | Rounds |
|---|---|---|---|
| Languages and extensions as bitmaps, kept sizes of a run's lists, and kept pages of sights, timed together | e1d92949, 181d543f | 2.99 to 2.89. With a filter, p99 from 15.9 to 9.5. Allocations from 450 to 310 | 1 |
| **The table** | b7a1fc9a | **2.89 to 1.34** | 1, not side by side |
| Decode a list that is shorter than the blocks looked for in it | aa8126be | 1.35 to 1.29. Hard queries from 7.5 to 6.1 | 2 |
| Sample a caller's own blocks only for rare lists | 722cd594 | 1.29 to 1.19 | 2 |
| Sights without branches | 8ed17936 | 1.39 to 1.35. A large reader from 2.86 to 2.52 | 3 |

A large reader's query fell from 11.5 to 5.3 ms before any of this but the first row. We had expected that to need a change of plan, and didn't trace which of the earlier changes did it.

## What didn't pay

| Idea | Commit | Result |
|---|---|---|
| Read lists in place | 59af9595 | 1.38 to 1.32 ms, and that is without any lock, so no cache could do it. Dropping the lock alone gave 1.36. The time is in the processor's misses, and not in the copy |
| Touch the directory and the rows of docs ahead | 4fdb3953 | 1.35 to 1.39 |
| Read words' and definitions' lists in windows of 16 KB | a3dc4eda | 5.9 to 5.6 reads |
| Read lists of up to 1,536 bytes whole; evaluate up to 768 blocks at once; sample small segments in one piece | | Each within the noise |
| Six segments in place of ten, by merging the five smallest | | 1.41 to 1.35 ms |

The model of merges says what fewer segments would cost, if a large one were merged once the smaller ones together are so many times its size:

| Times | 7, as now | 4 | 3 | 2 | 1 |
|---|---|---|---|---|---|
| Segments, mean | 11.1 | 9.0 | 8.1 | 6.9 | 5.7 |
| Uploads ÷ bytes pushed | 4.8 | 5.1 | 5.3 | 5.6 | 6.5 |

Thresholds that fall with size were no better. A sixth more uploads for about 4% of CPU isn't worth it. We didn't count the reads that it would save, and smaller segments take 1.7 of a query's 5.9.

## The distance from the roofline

A query's cache lines, probes and blocks were estimated to need 0.09 ms, if all misses overlapped. It takes about 13 times that. After the table, a query made 28 samples, 12,000 decodes, 9,000 probes and 900 small reads from the cache, of which each waits for the one before.
The profile is flat: probing 21%, decoding and masking 18%, bounding ranks 13%, making sights 6%, hints 5%, and estimating the rest 5%. Halving it again needs fewer questions to the lists, and not quicker answers.

Its reads from disk are text 1.9, 6-grams 1.7, words 0.8, trigrams 0.5, definitions 0.5, paths 0.3 and others 0.2.

The indexer wasn't changed. A shard process took 61 s of one core for 429 MB. Writing and merging lists is 35% of that, finding and posting grams 18%, compressing 14%, and words and refinements 11%.

## Leaks

The tests of sights count work, and gained guesses at a gram that is asked about last. `BenchmarkGuesses` puts a clock to the same guesses. At 722cd594, over 300 turns each, the median gap between a right and a wrong one was at most 10 µs, in a query of 1,200 µs, and under 3 µs for 64 of 68.
Two wrong guesses differed by up to 4 µs. At d26cf91 the largest gap was 5 µs, without the new guess.

Asking the processor for each term's first lists ahead of time was a way to magnify a gap, since it isn't counted as work and each term asks anew. With 75 copies of an alternation of 16 words,
one private file made a right guess 12 µs slower than a wrong one, and 400 files 19 µs. At 1b70382 neither was over 2 µs. Now only a query of up to four terms asks ahead, and both gaps are 0.3 µs.
Those are a stranger's medians over 600 turns. Four copies still show 0.7 and 1.8 µs, where 1b70382 showed none and 0.6. Only the benchmark shows this kind of leak.
