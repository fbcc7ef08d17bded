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
