# A full shard's waits for the disk

## The problem

On [the deep cluster](the-deep-cluster.md#what-the-third-run-found) a call took 1.6 ms of CPU and 3 reads, where the goals are 0.3 and 0.6. Alternations had a p99 of 306 ms, and other classes about 100.

**These changes take a third off a call's waits for the disk, and a seventh off its reads. They save no CPU, and leave the alternations' p99 where it was. Real machines showed no gain from them.** No format changed.

## How we measured

The shard has the corpus and callers of [calls-on-a-full-shard](calls-on-a-full-shard.md#the-shard-and-the-two-mixes): 10.6 GB in four segments, with 2,400 MiB of cache that 40,000 other searches had filled.
The machine's load was 55 to 110 on 32 cores, and its disk was shared. So a throwaway program **modelled the disk:** a read takes 10 µs of CPU and arrives 150 µs later, each with a little more for its size.
A *wait* is a read that hadn't arrived when it was needed. Counts repeat within 1%, and times within about 10%. The model's own CPU is in the times.

A small C program timed this VM's real disk. **A read that blocks takes several times the CPU of one that was asked for ahead,** unless it is long.

| µs of CPU; of waiting | 4 KB | 16 KB | 64 KB |
|---|---|---|---|
| One `pread` at a time | 31; 89 | 36; 105 | 71; 243 |
| Eight asked for with `fadvise`, and then read | 8; 15 | 21; 29 | 52; 67 |
| Direct, one at a time | 25; 81 | 28; 72 | 35; 115 |
| Direct, eight with `io_submit` | 8; 28 | 8; 27 | 10; 55 |

## The costliest 1%

| Kind | Why it is costly | What was done |
|---|---|---|
| Three to five names, with almost no text verified | Each alternative read its lists in turn, for each class and segment: 15 to 35 waits | Text in place of lists, alternatives together, and segments together |
| `sys.*writev\|…` | Hundreds of blocks have both words, on different lines | Reading ahead across streams. The candidates remain |
| `mustCompile\|must_compile\|MUST_COMPILE case:yes` | The code has `MustCompile`, and no list says that a word begins with a small letter | The same |
| `^\s*DecryptOAEP\b` | No gram spans the start of a line | The same |
| A common word with `org:` | It walks the locations of popular blobs | Nothing |

## Each change

These are 6,000 searches that we hadn't tuned on, at the worse end of the cut-offs. Each row adds to the one before, and all ran side by side. Hits and charges were equal.

| | Reads | KB read | Waits | Mean, ms | p99 |
|---|---|---|---|---|---|
| Before | 7.3 | 71 | 4.4 | 1.64 | 7.6 |
| Text in place of lists, alternatives together, and reading ahead across streams | 6.4 | 55 | 3.4 | 1.35 | 6.4 |
| A small scope's docs first | 6.1 | 53 | 3.1 | 1.37 | 6.9 |
| A list is asked for in all large segments | 6.4 | 56 | 2.7 | 1.26 | 5.5 |
| But not within a few docs (a later run, with other work on calls) | 6.2 | 55 | 2.8 | 1.24 | 5.9 |

- **Text in place of lists.** About two fifths of all waits were for a list that was asked about eight blocks or fewer. A charge goes by all of a query's grams, so those lists couldn't be skipped.
  But a block's text says exactly which lists have it. Alone, on the searches that we tuned on, that took reads from 6.15 to 5.41 and waits from 3.91 to 3.38.
  The cache often has only pieces of a long list, so a probe is first rehearsed on what is cached. That part was worth 0.2 waits.
- **Alternatives together.** A union takes all its alternatives through their cached lists, and then through one read each at a time. Alone, that took an alternation's waits from 4.25 to 3.78, on a shard of 1.6 GB.
- **Reading ahead across streams.** A scout ran ahead of each stream, had to earn its lead there, and gave up where locations ruled much out. A scan now takes its next candidates from the queue, bounds them, and asks for those that remain.
  Alone, that took an alternation's waits from 6.7 to 6.0, and the slowest search from 116 ms to 64.
- **A small scope's docs first.** A search with `org:` began by sampling a list in each segment. Its reads went from 4.4 to 2.4. [That order had lost](calls-on-a-full-shard.md#what-didnt-pay) on tiny shards, so it applies only where the caller's text outgrows the cache.
- **All large segments.** A list that one segment has had to read is nearly always wanted in the others. This trades reads for waits.

| Before, and after | Reads | Waits | p99, ms |
|---|---|---|---|
| Only the alternations | 21.8, 19.4 | 7.8, 4.8 | **46, 42 to 50.** Their slowest: 274, 141 |
| With no cut-offs, as a sample is asked | 11.6, 10.6 | 7.2, 4.6 | 11.4, 9.9 |
| Before the shard's last merges, in 15 segments | 13.6, 12.7 | 7.4, 4.5 | 12.7, 9.9 |
| 0.7 GB of real code in 130 MiB, with the agents' mix | 7.4, 7.3 | 4.5, 2.8 | 5.2, 4.1 |

The real code was Hadoop, PostgreSQL, Django, Go and some of its modules. The digests of 6,000 answers were the old build's on each shard.

### With a real disk

Each build had its own copy of 1.6 GB, with 380 MiB of cache, and the kernel's was dropped before each search. They ran at the same time, four times, and swapped cores.

| | Reads that were slow | CPU, ms | Mean | p99 |
|---|---|---|---|---|
| Before | 3.1 | 0.35 to 0.46 | 0.73 to 0.93 | 3.8 to 4.6 |
| After | 2.0 | 0.40 to 0.44 | 0.70 to 0.78 | 3.3 to 3.9 |

Three earlier pairs ran one after the other, and there the new build was slower each time, with a mean of 0.71 to 1.12 ms against 0.58 to 0.62. A fourth had the opposite result, so we blame the machine's load.
Where the kernel has the files in memory, the new build takes 6% more CPU, since inspecting a block costs more than such a read.

### On real machines

[One visit](the-peak-since-b65a846a.md) ran 8b12b132 and 7f22f65e, which also has other work on calls. Only its minute of the peak gave both builds fresh searches, on 12 shards with no cut-offs.

| | CPU a call, ms | Reads | p99, ms | Alternations' p99 |
|---|---|---|---|---|
| 8b12b132 | 2.22 | 6.5 | 108 | 330 |
| 7f22f65e | 2.16 | 6.6 | 129 | 392 |

The projections over 2,000 shards repeated one list of searches, so after the first the cache had their pages. They say nothing of these changes.

## What didn't pay

| Idea | Result |
|---|---|
| Sample a cached list in place of a slightly rarer one on disk (in f797645f, and taken out by the next commit) | 5.41 reads to 5.17. But the layout of hidden lists in the cache's pages could then tip a plan, which a test of reads showed once its cache was made to seem too small |
| 12 to 16 lists for a literal, and not 8 to 12 | The charges fell by 0.03%. False candidates differ in case or in line, and not in grams |
| 6 lists | 4% fewer reads. It wasn't tried on real code, where [fewer lost before](lists-in-batches.md#what-we-measured) |
| Inspect up to 16 blocks, at two for each list spared | A tenth more reads |
| Rehearse probes of 64 or 1,000 blocks | 2 to 4% fewer waits |
| Ask the other segments after a miss within a partly cached list too | No better than asking at every list's start, for 4% more bytes |

## What stands in the way

1. **Candidates that only positions or cased word starts would rule out.** One alternation in a hundred has a megabyte or more of them. Two thirds of its time is CPU, so overlapping its reads can't help.
   Verifying is only 16% of that CPU. The rest is lists (33%), bounds from locations (21%) and the estimate of the rest (16%, which overlaps those). A byte of lines for each posting would about double the lists, which already don't fit the cache.
2. **Each large segment costs about a read,** for the first list of a rare term, which is a random page. The same shard took 12.7 reads in 15 segments, and 6.4 in four. The goal of 0.6 needs one segment, or more memory.
3. **The engine's CPU is flat,** at about 0.5 ms. Its largest part is the first touch of a list's bytes, at 10 to 17%. Direct reads in batches would save most of what a long read costs, and weren't built.
4. A request that waits for the disk still counts as using the core, so a search past its allowance waits for that too. We didn't measure how long.

## Wrong guesses

We expected the text to spare half of all reads, and it spared an eighth: a list that is never read is never cached either.
Our first warm-up used the better end of the cut-offs, which reads little, so the shard was at first half cold, and made a quarter more reads.

Reading ahead at first spent its own steps on the meter. Tests that count work would then have failed whenever a busy machine slowed two reads. We found that by making reads count as slow at random.
