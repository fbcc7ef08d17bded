# What an unscoped search costs

## The problem

The goal is 0.6 core-seconds and 1,200 reads over 2,000 shards, and 0.8 core-seconds in agents' mix. [Cut-offs](shard-summaries.md) had left alternations, two words and `a.*b` as they were, and nobody had counted the gateway.
**We found no large cost to remove from those three.** This page has the measurement, what was tried, and why the goals for cost and for floods are still missed.

## The shards

Four shards of 0.92 GB held ten of [the usual repositories](slowest-queries.md#the-shards-repositories): netbeans, illumos-gate, mbed-os, aws-sdk-go, wpf, referencesource, mono, zig, test262 and moby.
They had four forks each, 30% private and 5% dead, in 12 segments and 32 runs. Terms came from caddy, curl, fastify, helix, netty, rails and sqlalchemy. The machine was a Xeon VM, with a load average of up to 70 on 32 cores.

## Every process

The shard process had one core and 815 MiB of cache, which is a full machine's proportion. The kernel's cache of its files was dropped every second. Each run began a new process, which took 10,000 other queries and then the 6,000 that count, at 400 a second beside its pushes.
The builds took turns, and these answers weren't checked. Afterwards the later build's answers to 300 other queries equalled brute force's, and its answers and charges for 3,000 equalled the earlier build's.

    spur-lab shard run ... --mix agents --cut-offs worst --earlier first.json --warm-up 25s --warm-up-rate 400 --rate 400 --duration 15s

| Mix and end | Build | CPU a query, ms | Reads | p99, ms | Times 500, plus 0.07: core-seconds | Reads |
|---|---|---|---|---|---|---|
| Ordinary, worst | Before | 1.32, 1.03, 1.20 | 7.6, 7.5, 8.0 | 27, 18, 21 | 0.59 to 0.73 | 3,800 to 4,000 |
| | After | 1.27, 1.03, 1.23 | 7.4, 7.0, 7.3 | 86, 18, 35 | **0.59 to 0.71** | **3,500 to 3,700** |
| Ordinary, best | Before | 0.65, 0.54, 0.64 | 1.2, 1.1, 1.1 | 12, 8, 9 | 0.34 to 0.40 | 560 to 600 |
| | After | 0.61, 0.72, 0.63 | 1.2, 1.2, 1.2 | 10, 9, 10 | 0.38 to 0.43 | 610 |
| Agents, worst | Before | 1.43, 1.70, 1.39 | 11.2, 10.7, 11.0 | 44, 51, 40 | 0.77 to 0.92 | 5,400 to 5,600 |
| | After | 1.33, 1.73, 1.45 | 10.9, 11.4, 11.0 | 28, 49, 43 | **0.74 to 0.94** | **5,500 to 5,700** |
| Agents, best | Before | 0.72, 0.80, 0.69 | 1.8, 1.5, 1.5 | 9, 16, 9 | 0.42 to 0.47 | 760 to 900 |
| | After | 0.67, 0.78, 0.72 | 1.6, 1.7, 1.6 | 8, 13, 9 | 0.41 to 0.46 | 820 |

Before is bb5efe47, and after adds only [the changes for `is:fork`](late-tiers.md#a-floor-under-the-partitions). They don't differ beyond the noise. No query failed.

The 0.07 for the other processes comes from [459 real machines](a-thousand-machines.md). At 1,330 good answers a second, of which about 800 had no scope, the gateways used 37 cores. That is 0.05 core-seconds for each, or 0.10 at the peak, where they share fewer calls.
The catalogs and etcd add about 0.02. Both figures also hold the pushes and the scoped searches.

**These shards have an eleventh of a full one's content,** so the totals are a lower bound.

## The floor

At the worse end, an agent's query takes 0.43 to 0.60 ms of the engine, by how busy the machine is. A mean query does this:

| Work | Count | Least µs, by estimate |
|---|---|---|
| Lists opened, at three dependent misses each | 80 | 24 |
| Values decoded or looked for | 9,200 | 9 |
| Candidates, at five misses each | 9 | 5 |
| Blocks of text decoded and matched | 13 | 20 |
| Parsing and planning | | 25 |

So the floor is about 0.08 ms, and the engine takes five to seven times that. Text that is absent takes 0.15 to 0.21 ms, an alternation 0.6 to 0.8, two words 0.7 to 0.9, and `a.*b` 1.1 to 1.5, with a worst of 10 to 17.

| Share of the engine's CPU | All of agents' queries | The slowest 3% |
|---|---|---|
| Opening the classes' lists, and gathering from them | 22% | 19% |
| Choosing and gathering the cover | 19% | 4% |
| Walking streams of candidates | 5% | 8% |
| Finding and bounding each candidate | 7% | 19% |
| Reading and matching text | 9% | 24% |
| Ranking what was read | 4% | 10% |
| Compiling, visibility masks and preloading | 17% | 3% |

No function has over 3% of the whole, but for copies from the cache, which have 8% and are waits for memory. In the process, the kernel adds a quarter, mostly for reads. Reading ahead works: the slowest queries wait for about one in ten of theirs.

## What didn't pay

One process ran every variant, 20 queries at a time in turn, and we kept each query's quickest round. That repeats within 1 to 2%. Hits were equal in all.

| Idea | Commit | Mean, µs | `a.*b` |
|---|---|---|---|
| Skip the lines that lack a regex's second literal | e76eac4e | 598 to 595 | 1,518 to 1,496 |
| Preload a long segment's other lists once two have left a block | e76eac4e | 598 to 608 | 1,518 to 1,531 |
| Narrow each class's candidates from those that are known whole | e90d8d57 | 430 to 427 | 1,094 to 1,080 |
| Gather 16, 40 or 100 candidates of a source, and not 6 | | 568 to 568, 567 and 581 | 1,425 to 1,428, 1,427 and 1,495 |
| Evaluate sets of up to 512 or 2,000 blocks whole, and not 128 | | 568 to 561 and 591 | 1,425 to 1,439 and 1,526 |
| Begin with stretches of 200 or 800 blocks, and not 48 | | 561 to 558 and 562 | 1,418 to 1,429 and 1,433 |
| Sample a list once in each region, and not in quarters | | 563 to 547 | 1,435 to 1,401 |
| Take every segment as a short one | | 574 to 573 | 1,445 to 1,512 |

Each commit is reverted by the next. The best five together gave 4%. We expected the classes to repeat much of the cover's work, and sharing it spared only 3 of 80 lists.

## What stands in the way

- **A candidate of `a.*b` is a block with both words,** and each must be read. Only positions would rule more out, and would at least double the lists.
- **The cut-off decides more than the engine does.** Its two ends differ twofold in CPU and sixfold in reads. Which is nearer the truth takes real code on thousands of shards.
- **Most of the rest is paid for each segment and run.** One index for a machine's four shards would open a quarter of the lists.

## A flood

The goal is that others' p99 stays within 1.2 times. We ran `spur-lab scenario weak` on 128 shards and two cores, at 250 searches a second, with one kind of request on all 200 connections, and noted the longest wait in each 200 ms.
The load generator had one more core. Ten calm phases had p99s from 26 to 47 ms, **so this measure can't tell 1.2 from 1.8.**

| The flood | Runs | Others' p99, times the calm one | Longest wait in its first 1.4 s, ms | Later: the median of the longest waits |
|---|---|---|---|---|
| None | 10 | | 27 to 104 | 17 to 27 |
| Weak regexes | 6 | 0.8, 1.3, 1.3, 2.5, 3.0, 3.1 | 46 to 189 | 19 to 29 |
| The same, with a cap (c0a62492, which the next commit reverts) | 3 | 1.1, 1.8, 3.2 | 71 to 195 | 20 to 27 |
| Alternations of 250 names | 3 | 8, 16, 24 | **578 to 951** | 20 to 26 |
| The same, with the cap | 3 | 5, 11, 14 | 293 to 872 | 17 to 30 |
| Exports, which the client throws away | 1 | 1.4 | 60 | 20 |
| All kinds, with such exports | 2 | 3.1, 5.7 | 235, 268 | 28, 29 |
| The same, with the cap | 2 | 3.5, 6.6 | 239, 360 | 26, 36 |

**A flood of weak regexes costs others nothing measurable once it is known, and its first second or so makes the p99.** Its first 16 requests have high priority, as any caller's do.
The cap let a caller have that for only one request on each core while others searched. It didn't help enough to take that promise back.

Long alternations are far worse at their start, because their planning has no pause and isn't counted in the allowance. In one shard process's log of that moment, each held high priority for 110 to 390 ms of the clock while it counted 8 ms of work.
About 50 more came at low priority, since the gateway's window for heavy callers is wide open after a calm. Counting a query's planning, and narrowing that window from a flood's first request, are the next things to try.

Two faults were the measure's own. The scenario makes its 200 tokens as the flood begins, which staggers the first requests: with that, the alternations' longest wait was 288 ms. All runs above but three of weak regexes had their tokens beforehand.
And the generator decodes the flood's exports on the cores that time the other searches. On one core that alone gave waits of 3 s.
