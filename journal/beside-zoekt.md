# Where the goals beside Zoekt are missed

Today's figures are in [the manual](../docs/performance/zoekt.md). Profiles here are of its first set of repositories, under
`spur-lab bench rate` or `spur push`.

## Export: 2x, against a goal of 3x

The goal needs 620 exports a second on 8 cores, or 12 ms of CPU each. They took 18: 12.7 in the shard and 5.1 in the gateway, with 7.4 cores busy.

| Shard | Share | Gateway | Share |
|---|---|---|---|
| Decompressing blocks | 25% | Writing JSON | 18% |
| Their checksums, with the first touch of their memory | 11% | Decoding the shard's answer | 17% |
| Finding matches and building lines | 20% | Unpacking lines | 17% |
| Guessing whether a line is a definition | 4% | System calls | 11% |

**A wrong guess.** We suspected that a file is verified and then scanned again for its lines. It is, but only its first matching
block, which is still in the buffer. Reading blocks is 35% of the shard, and all of verifying besides that is about 7%.

**What paid.** An export no longer looks for definitions, which only rank a page, and a file of over 200 lines goes on from them
and doesn't start again. The shard went from 13.4-13.6 ms to 11.5-12.2, in runs that took turns.

**What is left** is flat. A third of the shard's time is the price of compressed, checked content, where Zoekt maps plain text. Passing
the shard's packed lines straight to JSON would save at most 1 ms of the 5 needed, and wasn't built.

## Indexing: 1.7 to 2.0x, against 2x

Of 60 s of CPU, `spur push` and git take 10, the gateway about 7, and the shard most of the rest: postings 37% of it, compressing 23%,
classifying files 15%, and looking for each new blob in every segment 7%.

Doubling the indexer's bins, where `append` grew them by quarters, gave 60.4 and 61.6 s against 60.3, 63.4 and 63.6. That is within the
noise, and it is kept for the profile, where that growth was 5% of the shard.

Most of classifying is go-enry's Bayesian classifier, on 2,912 files. Giving it less of each would reach the goal, but changes
answers that are promised to follow Linguist, so we didn't:

| It reads | CPU | Files whose language changes |
|---|---|---|
| **50 KiB** | 3.9 s | |
| 16 KiB | 2.6 s | 13 |
| 8 KiB | 1.7 s | 35 |
| 4 KiB | 1.0 s | 74 |

## Short literals' p99: level

With 12 fixed queries, p99 is the slowest one. That is `aop`, whose 100 files have 1.4 MB of matching lines, where most of the class have about 60 KB.
The time goes to sending them. Zoekt is told to stop at 504 matches a shard, and Spur sends every line. Nothing was changed for it.

## With ranking and checked reads: further from the goals

The sections above are of 3d6f28c, on a Xeon, where fresh pages were 11x. The goals then rose to 20x for pages and 4x for exports.

**The draw matters more than the code.** Over ten draws Spur's page took 1.2 to 1.6 ms, and Zoekt's 8.6 to 20.7. Twenty times the worst draw is 0.43 ms,
which is about what the gateway and the catalog take before a shard does anything.

| A page, 1.24 ms | Share of its process |
|---|---|
| Shard, 0.82 ms: building the hits' lines | 25% |
| Shard: verifying and ranking candidates | 25% |
| Shard: posting lists | 20% |
| Shard: copying from the cache of checked pages (part of all three) | 11% |
| Gateway, 0.36 ms: system calls | 16% |
| Gateway: writing results | 16% |
| Gateway: advice on the query | 6% |

We looked for a fixed cost to remove, and found none above a twentieth of the whole. [Refined plans](refined-plans.md) and [filters](filters-in-lists.md)
halve the CPU of a large shard, but these queries have no filters, and most of their time goes to files that do match.

**Indexing** now also finds definitions, words, marks, shapes and capitals. Of the shard's 37 s, writing lists takes 25%, compressing 19%, grams 8%,
the refining slots 8%, classifying 6% and words 4%. The gateway takes 9.7 s, about half of it in zstd. Nothing was changed for it.

## Against earlier versions

On one small shard, d69715c is level with the release 8a4a678 on eight cores and **slower on one**, and it is **slower than the release 3d6f28c**. On [a cluster](cluster-of-188.md#beside-3d6f28c) it is the quicker.
Since 3d6f28c a search [ranks by definitions and words](../docs/performance/ranking.md), and checks every read. 1b9c769 is the first commit that could search.

For each row, the two versions take turns, three runs each, on a fresh 32-vCPU AMD EPYC VM that runs nothing else (load average 3 to 10).
d69715c's `spur-lab` drives both with 16 clients, on a generated corpus of 170 MB. `SPUR` is a script that runs that commit's `spur` under `taskset -c 0-7`.

    taskset -c 8-31 spur-lab bench self SPUR --duration 6s -- --shards 1 --nodes 1 --replicas 1

Medians, with ranges:

| Earlier version | Queries a second: earlier | d69715c | Gain | ms of CPU a query: earlier | d69715c | p99 wait in ms: earlier | d69715c |
|---|---|---|---|---|---|---|---|
| 8a4a678 | 4,061 (3,951-4,978) | 4,135 (3,904-4,900) | 1.0x | 1.53 (1.23-1.54) | 1.51 (1.31-1.60) | 14.4 (11.3-14.9) | 13.4 (11.9-14.3) |
| The same with `taskset -c 0` and `--repos 800` | 1,273 (1,054-1,358) | 1,059 (972-1,108) | **0.83x** | 0.79 (0.73-0.95) | 0.94 (0.90-1.03) | 37 (34-44) | **59** (52-62) |
| 3d6f28c | 5,661 (5,306-6,271) | 4,419 (4,388-4,491) | **0.78x** | 1.12 (0.98-1.21) | 1.51 (1.48-1.53) | 8.7 (8.1-9.5) | **12.9** (12.7-13.0) |
| 1b9c769 | 2,862 (2,712-2,987) | 4,675 (4,401-4,935) | 1.6x | 2.27 (2.17-2.40) | 1.48 (1.38-1.56) | 14.6 (14.0-15.5) | 12.4 (12.2-13.5) |

The VM's host is shared, and was busiest during the first row.

This times pages from one small shard, with a warm cache. It leaves out pushes during the searches, fan-out to many shards, the network, exports and real code.

## Earlier releases on 1 GB of real code

`REPOS/OWNER/NAME` holds one commit each of FFmpeg, Kafka, containerd, Django, Git, Go, Moby, PostgreSQL, QEMU, Rails, Cargo and Spring Framework: 925 MB of unique content.
Each version's whole server has **one core** of a 32-vCPU AMD EPYC VM, and e3d636f's `spur-lab` has another. The load average was 8 to 30.

    taskset -c 8 spur up --data DIR --shards 1 --nodes 1 --replicas 1 --checkpoint-every 1000h
    spur-lab shard load --server URL --data DIR --repos REPOS --forks 0 --concurrency 2
    spur-lab bench rate REPOS --server URL --data DIR --seed SEED --duration 2s --fresh 2000      # or --export --fresh 200

Pages have 100 files with their matching lines, and 16 clients ask at once. CPU is that of all processes. The three figures in a cell are for the seeds 8103, 8104 and 8105, one run each.

| | e3d636f | 8a4a678 | 3d6f28c |
|---|---|---|---|
| A page: ms of CPU | 2.7, 2.1, 1.8 | 2.0, 1.6, 2.4 | 1.2, 0.8, 1.8 |
| Its p50 wait, ms | 14, 9, 10 | 28, 22, 34 | 18, 12, 25 |
| Its p99 wait, ms | **745, 636, 374** | 191, 139, 235 | 58, 38, 119 |
| An export: ms of CPU | 27, 35, 64 | 30, 35, 61 | 21, 24, 53 |
| Indexing and merging: s of CPU | 59 | 59 | 53 |
| Stored, to unique content (goal 0.9) | 0.85 | 0.85 | 0.76 |
| Segments after the load | 4 | 4 | 1 |

- The VM's host is shared, and the same run's CPU varies by 30%. Two more seeds ran at a higher load average and are left out. In both, e3d636f took the most CPU and had the longest p99.
- The core is always full here. Brief searches then go first, so the median falls and costly searches wait long.
- These runs check that lines match, but not that answers are complete. They have no pushes, and leave out the client's side of a push.

## With a signed-in caller

ed559476 answered 231 pages and 26 exports a second, where Zoekt answered 8.1 and 5.8. With another seed, [c5f2400a](../docs/performance/zoekt.md) had 25 and 2.9 times Zoekt's rates, in place of those 28 and 4.4.
We didn't find out why its lead in exports was smaller.

To see whether Spur had slowed, we ran 483bcdae's `spur-lab bench compare --user ann --brief --fresh 300 --seed 71` on an idle VM. Each server had one core and 102 MB of Go's own source, in eight public repositories. Each figure is one cluster's median, and no answer was wrong.

| Ms of CPU | 483bcdae | edd86cb8 |
|---|---|---|
| An export, in turn | 4.9, 5.2, 6.1 | 4.8, 5.7, 5.3 |
| With two clusters of each commit at once | 5.7, 5.8, 6.2, 5.8, 5.1, 5.5 | 6.6, 6.4, 6.2, 5.4, 5.0, 5.2 |
| A page, in turn | 1.27, 1.13, 1.86 | 1.52, 1.56, 1.54 |
| With two clusters of each commit at once | 1.26, 1.26, 1.35, 1.17, 1.14, 1.07 | 1.31, 1.51, 1.33, 1.23, 1.13, 1.10 |

Side by side, the newer commit's means are 2% higher for exports and 5% for pages. One commit's runs differ by over 20%, so these show no slowing, though they can't rule out a few percent.
