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

**The import is a fifth slower** by the medians, and the ranges don't overlap. The bound on an import's backlog is the likeliest cause, but that wasn't tested.
A search's median is about a tenth higher, and the whole run takes 6% more CPU. The host made the newer commit's runs wait longer, which may explain a part of that.

The fixes stay, since they end leaks, loss and outages. The import is the first thing to win back.
