# Why the run on 1,000 machines was put off

This is about 8a4a678. [Direct calls](direct-calls.md) are what came of it.

## The problem

A run on 1,000 machines can be afforded once. Since 3d6f28c, ranking had made a search cost the shards half as much again, indexing cost 45% more, weak regexes
were served where they had been refused, and shard processes had begun to relay for each other. So we rehearsed on 30, 64 and 220 shard machines of one core.
[The figures](#the-figures) of the first two were good. The third was far outside every goal, before any fault.

## What is known

| Load on 220 machines | Search p50, p99 | Pushes searchable, p99 |
|---|---|---|
| The peak, for 15 s just after the bulk load | 20 to 33 ms, 71 to 157 ms | 0.5 to 0.9 s |
| The peak and 5% weak regexes, 7 minutes later, in its first minute | 200 to 600 ms, 800 ms or endless | 3 to 13 s |
| The peak alone, for 18 s after an overload | p99 86 to 115 ms | 40 s |

- All six gateways named the same few processes as slowest. They were pairs of twins, and the two that we looked at were feeders.
- In the third row, those feeders used 25 and 33% of a core, and two other processes 17%. The tunnels added 20 and 10 points. We have **no profile from the second row**, so it is a guess that feeding, staging and weak regexes together filled those cores.
- A common count of missing shards was 48, which is one whole range. A relay that waits for one slow pair seems to answer too late for its gateway, and so loses all the others' work too.
- After the overload, two Garage hosts were fully busy, and gateways' PUTs timed out. We didn't find why pushes then stayed slow.

## What to try next

1. Repeat the second row on 64 machines with 150 pushes a second, which is the same load for each, and profile a feeder. That costs a few core-hours.
2. Take feeders out of the rotation of search relays, and send their shards' searches to their twins. Never choose both of two twins as feeders.
3. Give a relay's deadline a margin that covers the way back, so that one slow pair costs its own shards alone.

## Wrong guesses

**That hedging made twins collapse.** On 30 machines, one pair ran at 100% and the rest at 55%. A peer that loses a race is asked last for a second, which doubles its twin's
load, and that looked like a loop. We built a penalty that starts at 10 ms and doubles, with a budget of hedges for each peer. On the same rising rate it refused 28% of
searches, against 25% without it, so it was never committed. A loop in Python then showed that the hot machines' processors were simply the slowest, by up to three times.

**That the load's nine "wrong answers" were.** Each began within 4 µs of the answer to a grant that had waited over 10 s for earlier pushes. Such a repository is withheld
and reported as lagging, which the load didn't know. It now requires that report.

**That a rehearsal with a fair share of pushes would tell.** At 50 a second, 64 machines had a p99 of 54 ms. A feeder's work follows the whole cluster's bundles, and not its share of them.

## The figures

| | 64 shard machines (5c30a4f) | 220 shard machines (c9a9b39) |
|---|---|---|
| Cores: each shard machine; gateways; catalogs with etcd; Garage | 1; 2 × 2; 3 × 2; 5 × 2 | 1; 6 × 4; 3 × 2; 12 × 2 |
| Shards, each with 2 replicas | 138 | 480, with `--checkpoint-every 3m` |
| Repositories; unique content; files in the monorepo | 20,000; 2 GB; 64,000 | 140,000; 14 GB, growing to 23; 480,000 |
| Searches, with 5% weak regexes added; pushes | 400 and **50** a second, for 75 s | 400 and **500** a second, for 300 s |
| Search p50 / p99 before any fault | 13 / 54 ms | over 200 ms / over 790 ms |
| p99 with 5% of the shard machines cut off, and no twins among them | 72 ms | |
| p99 with 200 ms added to one gateway's packets | 1,354 ms | |
| p99 while the catalog's leader and its etcd member are killed | 662 ms | |
| p99 during the force-push | 93 ms | |
| Whole run, with all four: p50; refused or cut short | 16 ms; 0.01% | 416 ms; **11%** |
| Answers that lacked shards, and said so | 0.1%, all through the slow gateway | **13%** |
| Pushes: acknowledged; searchable, at p99 | searchable in 0.3 to 2.0 s, by fault | 1.7 s; **16 s** |

The smaller cluster's figures are the worse of its two clients'. The goals are a p99 of 100 ms, under 0.01% refused, and pushes searchable within 2 s.

The larger one took 4 times as many pushes for each machine as one of 1,000 would. A few pairs of twins were behind most slow searches,
among them machines that also passed on the log. For 15 s just after its load, with no weak regexes, p99 was 71 to 157 ms.
Collection deleted at least 28,000 objects, and the bulk load ran at 60,000 files a second.

No answer was wrong in the smaller run. In the larger, nine searches lacked a repository just after a grant that had waited its full 10 s.
The API allows that if the answer reports the lag, which that run didn't record.
