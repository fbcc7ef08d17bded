# Less planning for each call, and a quicker DFA

This goes on from [cheaper calls](cheaper-calls.md) and [what a search costs](cost-of-a-search.md).
**A wide cluster's call takes about an eighth less, where the goal was under half.** The slowest searches for `a.*b` take about half as long. Answers and charges didn't change.

## A benchmark of one call

    go test ./internal/index/shard -run - -bench 'BenchmarkCall$' -benchtime 1x -dir $PWD/small

It has 32 aged shards of 19 MB, and asks four at a time: as a calm gateway does, and with the cut-off of a busy one. Each call counts by its quickest of eight rounds. A digest of all hits, lines and charges was the same in every build.
It leaves out the transport, upkeep and weak regexes, and its calls take under half as long as real machines'. Its profile is like theirs, though. The machine was a busy Xeon VM.

| Three runs side by side, µs | Before (38342abc) | After |
|---|---|---|
| Calm: any call | 205, 175, 211 | 184, 157, 181 |
| One that finds nothing, as 69% do | 111, 95, 114 | 94, 80, 93 |
| Busy: any call | 116, 99, 107 | 101, 86, **108** |
| Allocations, calm; busy | 220; 186 | 159; 133 |

The later build also has the scan's other changes of that time, which are for large shards.

## What changed

| Change | Gain alone | Commit |
|---|---|---|
| Paths take their grams and their refinement from those of the text. Rows and 5-grams are derived where they are used. Lists are ordered as numbers, a plain literal skips the planner's analysis, and a short list is decoded once and not for each region of a mask | Calm −8%, busy −14%, in one pair of runs. We didn't time these apart, and each was 1 to 3% of the profile | c0bcf02a |
| A request and its job are used again | 1.8 KB and 12 allocations fewer, with the mending of a copy that escaped | 1ea7722e |
| A DFA runs four lanes on a long text, and a match's words are found by a table | `\b[0-9a-f]{40}\b` from 350 to 580 MB/s. `console.*Pull` from 21 to 12 ms | 4f9dd0f9 |
| A DFA's states lie end to end, and a bitmap says whether a thread survives | A regex with endless states from 3.5 to 1.45 ns a step, whose price is 1 | da8ab38f |
| A short list is sampled from one reading | 2% of agents' queries | |

A short list's hidden blocks are now decoded with the others: at most 192 of them, where its bytes were already copied whole. Only visible ones count as work, and the plan is the same as for a long list.
Over the 720 guesses of `BenchmarkGuesses`, a right one differed from a wrong one by 0.35 µs at the median, 5.6 at p90 and 44 at p99. Before, those were 0.37, 4.2 and 61.

A full generated shard gains only 2 to 5% from the first three changes: 0.51 to 0.54 ms a query, against 0.53 to 0.56, in turns on one core. Its p99 stayed at 2.6 to 2.8 ms.

## Agents' queries on real code

One shard of 652 MB held hadoop, u-boot and Go's source, with forks, 30% private and 3% dead. Terms came from django and netty. The builds took turns on one core for six rounds, with the worst cut-offs.
The later build also has the other changes to the scan since b3210364.

    spur-lab shard engine shard/shard-0 --terms TERMS --mix agents --rounds 6

| CPU of a query, ms | Before | After |
|---|---|---|
| Mean | 0.236 to 0.266 | 0.213 to 0.233 |
| p99 | 1.7 to 2.0 | 1.5 to 1.6 |
| p99.9 | 8.9 to 10.3 | 4.9 to 6.6 |

**We had blamed the tail of `a.*b` on its many false blocks. Its five slowest searches each met one minified line.** A match there is half a megabyte long, and the DFA passed over it up to seven times, forwards and backwards, for the audit, the rank and the lines.
[An inner loop for a state that stays](shard-summaries.md#what-didnt-pay) had lost on other regexes, by branches that can't be predicted. Lanes have none.

## The floor in reads

With a cache of 140 MB, a query read 4.2 times. By a profile of those reads:

| Read for | Share | Can it go? |
|---|---|---|
| Blocks of text | 32% | Only with positions in the lists. Each candidate must be audited |
| The first list of a conjunction, in each segment | 30% | Only with fewer segments and shards in a process |
| Its other lists | 29% | In part, by testing the last few blocks' text for the remaining grams |
| Locations and others | 9% | |

So no better plan could spare more than about a third. **1,200 reads need a good cut-off,** with which the goal is met already.

## What didn't pay

| Idea | Result |
|---|---|
| Rule a segment out by its rarest gram, before its mask is made | Not built. A right guess at hidden text would then cost the caller's masks, [which they can make large](tiny-shards.md#the-glance) |
| Fewer parts: the same shards with one segment and one run, and not three of each | Only 15% less. We had expected half. The cost is for each query and each shard, in some hundred functions |
| Remember that a block lacks a word, for the next class | Within the noise, even at p99.9 |

## Two known issues that stay

- **A name whose every run of six letters is common.** `assert_params insert_parameters` has every run of up to eleven letters of `assert_parameters`. Grams of any fixed length have such cases, and a list of whole words can't serve a search for a part of one. Only positions, or a dictionary of each segment's words, would end it. Both are new formats.
- **A wrong refusal** is [the price of refusing cheaply](cheap-refusals.md#what-any-refusal-must-pay): no sample can be sure.
