# A summary that lets a shard skip a search

## The problem

An unscoped search asks all 2,000 shards for a page that 50 of them fill. If a shard could tell cheaply the best key that it might have, its **bound**, then most could skip the search.
A bound may be too good, and never too bad, so no page changes. And nothing that a caller can observe may depend on a file that they can't read, even one that was once public.

**The summary that we chose is the shard's own lists of definitions and file names.** It stores nothing. The goal was a fifth of the CPU, and a process still takes about four fifths at worst, and two fifths to a half at best.

## The options

| Option | Gain | Why, or why not |
|---|---|---|
| Bloom filters of long grams, and a table of each name's best key (22088c63, reverted by d57339bb) | 2 to 2.5 times in the engine, by calculation from its bounds | It takes 425 MB for 6.6 GB, and building it about as long as indexing. Its keys go stale: [see below](#stale-keys) |
| The same, written with each immutable segment | Less, since segments share no keys | It needs no repair, but a deleted file's key stays until a merge, and is as stale |
| The gateway gathers bounds, and chooses the shards | 4 to 6 points more than if each rules itself out | It adds a round on all processes, and a stale key decides whether there is another |
| **Each shard asks its lists of names whether it has a candidate before the cut-off** | [Below](#each-change) | Lists are read through the caller's mask, so the verdict is exact at every epoch. It needs no memory, format, upkeep or second copy of the ranking. It rules nothing out without a cut-off |

The prototype ruled out 50% of ordinary queries whatever the cut-off, and 41% of agents'. None of 9,336 hits beat its bound. But the queries that remained were the costly ones: 94% of the CPU of `a.*b`, and 70% of that of two words.

## Stale keys

A shard that a stale key sends on to search is charged for its false candidates, and may stop at its allowance, which causes a round and perhaps `budget`. A caller can plant such candidates for a guess at deleted text.
So a summary is sound only if it is exact for live files, or if skipping can't be told from searching.

| Option | Why not |
|---|---|
| Answer "search me" after a deletion, until a rebuild | At the peak a shard loses a file or two a second |
| Cut the summary into pieces, and rebuild the one that lost a file | By Heaps' law, 4,096 pieces take about ten times the memory |
| Counting Bloom filters | Four times the memory, and a counter that has overflowed is stale for good |
| Turn the summary off if the sample stops at its allowance | Candidates can be planted on one shard, which the sample seldom has |
| Never stop or charge a scan that the summary let through | Planted candidates then run until the clock stops them, which is `budget` again |
| Use grams only where the rarest list proves that a scan would be short | Almost no scan is provably short. For 214 absent literals, that list had 110, 289 and 729 blocks at p10, p50 and p90 in a segment of 1.3 GB. Four full shards would have about 9,000, where the allowance reads 130 |

The lists have no such problem. A candidate is never audited before the first class whose lists have it, so a shard that they rule out would have been charged nothing.
One test holds each search with a cut-off against the same search ended by its limit, in random histories: hits and charges must be equal. Another runs one history with and without a deleted file, beside planted candidates.

By the clock, 80 guesses with a cut-off were put to private files, removed ones, 400 deleted definitions, and 3,000 closed files beside planted ones (`BenchmarkGuesses`, 200 turns each, on a busy machine).
A right guess was within 5 µs of a wrong one for 66, and within 33 for all. Two wrong guesses were within 5 µs for 66 too, and within 25 for all.

## The cut-off

A bound needs a cut-off, and literals had none, since the sample that gives it is another round. They now take one round on it, but only unscoped, and with 256 shards of 512 MiB of public text.
That size is a judgement from the shards below. **The round's wait hasn't been measured at width.** A wide cluster of small shards takes that round [only while its cores are full](cheaper-calls.md).

One process can't know the cut-off of 2,000 shards, so each figure has two ends. At **worst**, the sample has hits only where this process does, and none that are better. At **best**, it also has enough definitions of every name, unless the query is for absent text.

## Each change

Four shards of 1.3 GB held 18 of [the usual repositories](four-shards.md), with four forks each, 30% private and 3% dead, in ten segments. Members asked 3,000 queries that nothing was tuned on, drawn from eight others.
These are milliseconds of the engine's CPU for all four, with everything cached, in three runs of each build in turn. Hits and charges were equal in every build that got the same cut-offs.

    spur-lab shard engine shard/shard-{0,1,2,3} --terms TERMS --seed 7 --mix agents --cut-offs best

| After | Ordinary: worst | Best | Agents: worst | Best |
|---|---|---|---|---|
| Nothing (9c2aea47) | 0.46 to 0.49 | | 0.69 to 0.72 | |
| A cut-off for literals too | 0.36 to 0.37 | 0.28 | 0.56 to 0.60 | 0.40 to 0.41 |
| The bound (b8832c0f) | 0.33 to 0.37 | 0.20 to 0.21 | 0.51 to 0.56 | 0.30 to 0.31 |
| No cover for a lone term before the last class (3ad4fbe5) | 0.29 to 0.31 | 0.17 | 0.48 to 0.50 | 0.24 to 0.27 |
| Plans made when first needed (7ed60817) | 0.29 to 0.32 | 0.16 to 0.17 | 0.48 to 0.54 | 0.23 to 0.26 |

The first row's literals have no cut-off at either end. The cut-off alone is the largest gain, and the bound adds little at the worst end, where only 22% of queries have a cut-off among names.
The bound's row includes no longer looking for obstacles where there is a cut-off, and the next includes not asking the index of paths about a bare extension.

The whole process had one core and 1,100 MiB of cache, which 9,000 other queries had begun to fill. It took 2,400 queries at 150 a second, beside its pushes, and the kernel's cache of its files was dropped every second. Builds took turns, and the machine was busier for the agents' first runs. These answers weren't checked.

| Mix | Build and end | CPU a query, ms | Reads | p99, ms | Times 500: core-seconds | Reads |
|---|---|---|---|---|---|---|
| Ordinary | 9c2aea47 | 1.69, 1.82, 1.46 | 18.2, 18.8, 14.0 | 21, 18, 14 | 0.73 to 0.91 | 7,000 to 9,400 |
| Ordinary | 7ed60817, worst | 1.44, 1.27, 1.13 | 13.2, 13.5, 10.0 | 14, 11, 10 | 0.56 to 0.72 | 5,000 to 6,800 |
| Ordinary | 7ed60817, best | 0.87, 0.78, 0.70 | 5.4, 5.5, 4.2 | 9, 16, 8 | 0.35 to 0.43 | 2,100 to 2,800 |
| Agents | 9c2aea47 | 3.29, 2.39, 2.02 | 26.5, 27.0, 26.1 | 114, 40, 20 | 1.01 to 1.65 | 13,000 to 13,500 |
| Agents | 7ed60817, worst | 2.62, 1.63, 1.63 | 18.6, 19.0, 18.8 | 48, 17, 16 | 0.81 to 1.31 | 9,300 to 9,500 |
| Agents | 7ed60817, best | 0.97, 0.97, 1.18 | 5.9, 6.3, 6.2 | 9, 9, 8 | 0.48 to 0.59 | 2,900 to 3,100 |

Those are for shards with an eighth of a full one's content, and leave out the gateway. **So the goal of 0.6 core-seconds and 1,200 reads isn't shown,** and full shards will cost more.
An earlier set of runs shared the core with other work, and many of its queries timed out. It gave 3.7 to 3.8 ms before, 2.7 to 3.2 at worst and 1.2 to 2.0 at best for the ordinary mix, and 4.2 to 4.5, 3.5 to 4.7 and 2.3 to 2.4 for agents.

## What didn't pay

| Idea | Result |
|---|---|
| No cover for two words either (91c3ac8b, reverted by d3945a9d) | Their median went from 0.62 to 0.51 ms, and the worst from 3.5 to 16. The cover is what notices that one word is rare |
| An inner loop for a DFA's state that stays, as in `.*` | Two of seven kinds of regex were up to twice as quick, and `\b[0-9a-f]{40}\b` three times slower, in one run |
| Keep a cover unless the cut-off precedes the words | 5% more reads from the cache than without one up to the last class |

We also expected to find something in the call outside the scan. By `perf`, at the best end, the scan is 69% of the process. Writing the answer, Go's scheduler, its monitor, staging and the cache's growth are about 4% each.

## What remains

| At the worst end, at b8832c0f | Share of the engine's CPU: ordinary; agents | Why |
|---|---|---|
| Alternations | 23%; 37% | Each alternative opens its own lists in each segment and each index of paths |
| `a.*b` | 14%; 24% | Blocks that have both words on different lines, which only positions would rule out. Its p99 is still 8 to 9 ms, and 2 to 7 at the best end |
| Two words | 12%; 6% | Both have a cover |

The slowest of all was `lang:Ruby`, at 30 ms. A variant such as `Gemfile.next` is stored with no language, so that qualifier met every file that has none. Variants now have their language's label.

Tiny shards can gain only where a regex has a cut-off. `BenchmarkSmallShards` sends none, and took 164 and 166 µs before and 165 and 168 after, in a shortened run. Their profile is flat: the terms' lists take 11% of a process, gathering 9%, audits 8%, and paths, masks, compiling and allocating about 7% each.
That cost is by the segment and the run, so fewer and larger shards in a process are the next step at any size.
