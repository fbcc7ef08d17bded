# What the fixes after b65a846a cost

3c21c759 was timed against b65a846a three times in turn, on a machine that ran nothing else, with b65a846a's load generator for both:

    spur-lab width real bin/spur --repos 2000 --duration 12s --processes 4 --shards 48

The fixes weren't timed apart, so nothing here says which of them costs what. No search was given up in any run.

| Every run | b65a846a | 3c21c759 |
|---|---|---|
| Searches alone, p50 | 3.8, 3.5, 3.5 ms | 3.9, 3.9, 3.9 ms |
| Searches alone, p99 | 14.2, 9.6, 9.4 ms | 11.1, 11.4, 11.0 ms |
| Searches beside pushes, p50 | 7.5, 6.9, 7.1 ms | 8.4, 7.1, 8.1 ms |
| Searches beside pushes, p99 | 27, 22, 26 ms | 28, 25, 31 ms |
| A push is acknowledged, p99 | 126, 101, 107 ms | 129, 104, 119 ms |
| A push is searchable, p99 | 279, 269, 269 ms | 281, 244, 324 ms |
| The import, in files a second | 62,000, 68,000, 72,000 | 54,000, 52,000, 57,000 |
| The whole run's CPU | 384, 359, 358 s | 386, 382, 376 s |
| Waiting for the host | 3, 4, 6 s | 19, 9, 12 s |

The import seemed a fifth slower, and a search's median a tenth higher. We suspected the bound on an import's backlog, and had gateways ask for its rate ten times as often. Then 05391498 was timed in the same way:

| Every run | b65a846a | 05391498 |
|---|---|---|
| Searches alone, p50 | 3.5, 3.5, 3.7 ms | 3.4, 3.5, 3.6 ms |
| Searches alone, p99 | 14.8, 10.8, 10.4 ms | 9.8, 10.3, 10.1 ms |
| Searches beside pushes, p50 | 7.6, 8.7, 7.2 ms | 7.9, 7.0, 7.2 ms |
| Searches beside pushes, p99 | 27, 34, 26 ms | 29, 24, 24 ms |
| A push is acknowledged, p99 | 114, 151, 105 ms | 128, 108, 101 ms |
| A push is searchable, p99 | 301, 310, 280 ms | 293, 274, 241 ms |
| The import, in files a second | 58,000, 71,000, 71,000 | 56,000, 53,000, 71,000 |
| The whole run's CPU | 385, 377, 374 s | 372, 370, 368 s |
| Waiting for the host | 5, 19, 5 s | 11, 5, 2 s |

**Searches and pushes show no cost here.** The newer commit waited longer for the host in the first set, which may be where its tenth came from.

**The import's median is still a fifth lower,** though the ranges now overlap. It lasts only three seconds, so a longer one must settle that, and its cause.
[Longer ones showed no such loss](one-state-of-the-load.md#what-the-bound-on-an-import-costs) on even machines.
