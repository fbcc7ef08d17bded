# What the fixes after 688d9fc cost

Each row is a commit, timed against 688d9fc three times in turn, by [this method](../docs/performance/fixes.md#method). The commits lie on one line, so each includes those above it,
and a row's cost is its difference from the row before. The fixes within a row weren't timed apart. Every run is given, with 688d9fc's beside it in parentheses.

| Commit | Adds | Search p50, ms | Search p99, ms | Push p50, ms | Push p99, ms | CPU, s |
|---|---|---|---|---|---|---|
| f1c7d51 | No lease; the `snapshot` parameter; a push's references | 4.25, 4.47, 4.17 (3.83, 3.68, 3.67) | 29.4, 26.6, 26.6 (25.6, 23.6, 27.3) | 63.8, 61.7, 61.8 (65.4, 65.1, 61.7) | 135, 137, 139 (134, 139, 136) | 274, 278, 271 (276, 263, 256) |
| 11b91fa | Sights | 7.57, 7.20, 7.31 (4.28, 3.60, 3.76) | 45.4, 43.4, 44.4 (30.2, 24.7, 24.1) | 63.9, 63.6, 64.1 (66.2, 60.1, 64.4) | 133, 154, 140 (144, 129, 145) | 344, 332, 341 (296, 256, 260) |
| d2a30ab | Stamps, rosters, the door, the store's marker, a bound on pushes' cores, sweeps | 7.31, 7.62, 7.05 (3.58, 3.46, 3.50) | 43.0, 39.7, 38.5 (26.1, 22.4, 23.1) | 64.1, 66.5, 63.8 (61.5, 61.2, 62.6) | 136, 146, 137 (133, 145, 133) | 335, 345, 326 (270, 253, 250) |
| 319d667 | Fewer kept sights, the estimate, new definitions, evidence for missing shards, the client's timer | 7.75, 7.20, 7.29 (3.77, 3.92, 3.83) | 45.7, 41.6, 37.0 (24.9, 29.7, 25.5) | 65.2, 63.3, 63.6 (62.6, 63.3, 63.6) | 143, 142, 133 (135, 144, 139) | 336, 327, 324 (272, 266, 274) |
| e413a2f | Shared sights, a look at the marker after each upload, the order of an entry's commands, signed cursors | 7.06, 7.03, 7.04 (3.42, 3.07, 3.59) | 39.5, 40.8, 38.2 (25.4, 22.3, 24.8) | 62.9, 65.0, 62.5 (60.0, 58.8, 61.6) | 136, 141, 136 (131, 137, 136) | 325, 315, 314 (264, 230, 257) |

No search failed in any run. Sights are nearly all of the cost, and we kept them, since they close a leak.

We guessed that cache entries which each signed-in search left behind were the cause. Mending that made a small test 2.4 times faster, and changed nothing here. The cause wasn't profiled.
The prototype had cost a plain search 1 to 8% on a shard that took no pushes.
