# What the fixes after 688d9fc cost

Each row is a commit, timed against 688d9fc three times in turn, by [this method](#method). The commits lie on one line, so each includes those above it,
and a row's cost is its difference from the row before. The fixes within a row weren't timed apart. Every run is given, with 688d9fc's beside it in parentheses.

| Commit | Adds | Search p50, ms | Search p99, ms | Push p50, ms | Push p99, ms | CPU, s |
|---|---|---|---|---|---|---|
| f1c7d51 | No lease; the `snapshot` parameter; a push's references | 4.25, 4.47, 4.17 (3.83, 3.68, 3.67) | 29.4, 26.6, 26.6 (25.6, 23.6, 27.3) | 63.8, 61.7, 61.8 (65.4, 65.1, 61.7) | 135, 137, 139 (134, 139, 136) | 274, 278, 271 (276, 263, 256) |
| 11b91fa | Sights | 7.57, 7.20, 7.31 (4.28, 3.60, 3.76) | 45.4, 43.4, 44.4 (30.2, 24.7, 24.1) | 63.9, 63.6, 64.1 (66.2, 60.1, 64.4) | 133, 154, 140 (144, 129, 145) | 344, 332, 341 (296, 256, 260) |
| d2a30ab | Stamps, rosters, the door, the store's marker, a bound on pushes' cores, sweeps | 7.31, 7.62, 7.05 (3.58, 3.46, 3.50) | 43.0, 39.7, 38.5 (26.1, 22.4, 23.1) | 64.1, 66.5, 63.8 (61.5, 61.2, 62.6) | 136, 146, 137 (133, 145, 133) | 335, 345, 326 (270, 253, 250) |
| 319d667 | Fewer kept sights, the estimate, new definitions, evidence for missing shards, the client's timer | 7.75, 7.20, 7.29 (3.77, 3.92, 3.83) | 45.7, 41.6, 37.0 (24.9, 29.7, 25.5) | 65.2, 63.3, 63.6 (62.6, 63.3, 63.6) | 143, 142, 133 (135, 144, 139) | 336, 327, 324 (272, 266, 274) |
| e413a2f | Shared sights, a look at the marker after each upload, the order of an entry's commands, signed cursors | 7.06, 7.03, 7.04 (3.42, 3.07, 3.59) | 39.5, 40.8, 38.2 (25.4, 22.3, 24.8) | 62.9, 65.0, 62.5 (60.0, 58.8, 61.6) | 136, 141, 136 (131, 137, 136) | 325, 315, 314 (264, 230, 257) |
| 9016af2 | Sights from what is live, the leader's look at each object, waits for twins, the writers' queue, stamped tokens, and a hold for rewrites that was undone afterwards | 5.76, 5.77, 6.21 (3.67, 3.38, 3.79) | 27.0, 27.2, 26.8 (26.0, 24.7, 25.8) | 61.6, 61.8, 64.6 (63.8, 62.1, 64.0) | 133, 138, 138 (137, 141, 139) | 294, 291, 299 (272, 243, 269) |
| fc32b09 | The mends of those, and bounds on a process's garbage | 6.15, 5.99, 6.16 (3.80, 3.49, 3.58) | 27.7, 29.0, 30.9 (27.4, 22.2, 26.5) | 63.2, 63.9, 66.0 (65.1, 62.2, 63.3) | 136, 140, 137 (135, 140, 138) | 306, 300, 306 (275, 245, 257) |
| ebced97 | Tokens checked together, new budgets for pushes, pins for slow readers, the marker's stamps, opening repositories, long paths on disk | 6.14, 6.81, 6.33 (3.77, 3.66, 3.72) | 30.1, 32.8, 28.6 (26.5, 25.6, 26.7) | 63.2, 66.1, 65.7 (64.0, 62.6, 62.7) | 139, 151, 140 (138, 139, 140) | 307, 316, 310 (272, 261, 265) |
| ddb0247 | The mends of those, and a look at the marker before the leader looks for objects | 5.94, 5.82, 6.48 (3.74, 3.68, 3.67) | 29.6, 27.6, 28.3 (27.3, 25.7, 26.2) | 63.6, 63.9, 65.6 (63.5, 65.0, 61.6) | 145, 137, 151 (139, 138, 130) | 301, 296, 318 (272, 257, 263) |
| df063c3 | Shared checks of the store and of its newest objects, reading a push ahead, shares of large pushes' memory, the holds on given-up bundles (since undone) | 5.84, 5.49, 6.26 (3.95, 3.89, 3.42) | 29.4, 27.9, 29.8 (29.3, 29.4, 25.3) | 83.4, 80.3, 83.8 (66.3, 62.6, 61.7) | 155, 150, 156 (143, 136, 134) | 300, 284, 319 (279, 267, 246) |
| 30b5e7c | Checks that outlast a call, attributes by `blob`, checks of bounds in walks of runs | 7.41, 5.98, 6.97 (4.45, 3.37, 3.38) | 33.9, 27.7, 32.3 (32.3, 23.2, 24.2) | 87.9, 82.9, 86.6 (67.4, 61.3, 61.1) | 171, 152, 167 (150, 142, 135) | 340, 301, 324 (297, 244, 244) |

No search failed in any run. Sights are nearly all of a search's cost, and we kept them, since they close a leak.
The 19 ms that df063c3 adds to a push fit its two waits for a shared check of the store, at 10 ms each, though we didn't time that change alone. Unshared, those checks were 3.5 requests a push, and a backlog's slowest push took up to 16 s.

The last row looked worse than the one before, so we timed 30b5e7c against df063c3 too, and found no difference. A search's p50 was 5.24, 5.70 and 5.55 ms (5.94, 5.40, 5.68), and a push's 79.2, 81.9 and 82.4 ms (81.2, 80.4, 82.3).

We guessed that cache entries which each signed-in search left behind were the cause. Mending that made a small test 2.4 times faster, and changed nothing here. Sights that keep nothing for a caller then took back 1 ms and most of the tail. They are about 0.45 ms a process in a profile, and the rest wasn't traced.
The prototype had cost a plain search 1 to 8% on a shard that took no pushes.

At fc32b09 the p99 of a change of access was 177, 140 and 166 ms (120, 112, 87), and the p50 until a push is searchable 200, 167 and 203 ms (164, 185, 148).
These runs used a store in a folder. On S3, each look at the marker is one more round trip before a push is acknowledged.

## In all

| Three runs each, in turn | 688d9fc | 30b5e7c |
|---|---|---|
| A search, p50 | 4.5, 3.4, 3.4 ms | 7.4, 6.0, 7.0 ms |
| A search, p99 | 32, 23, 24 ms | 34, 28, 32 ms |
| A push is acknowledged, p50 | 67, 61, 61 ms | 88, 83, 87 ms |
| A push is acknowledged, p99 | 150, 142, 135 ms | 171, 152, 167 ms |
| A push is searchable, p50 | 186, 158, 191 ms | 210, 177, 218 ms |
| A change of access, p99 | 120, 97, 99 ms | 128, 129, 209 ms |
| CPU for the run, with its load generator | 297, 244, 244 s | 340, 301, 324 s |

Hiding private code from a search's time then also cost a shard 10 to 40 ns for each private file that the caller could read.

## Method

One otherwise idle machine with 32 AMD EPYC cores ran a small cluster and its load. The shards are tiny, so a full one may differ.

    spur up --data DIR --catalogs 3 --etcd-members 3 --gateways 2 --shards 16 &
    spur-lab corpus load --server http://127.0.0.1:7070 --data DIR --repos 500
    spur-lab load --server http://127.0.0.1:7070 --data DIR --duration 20s --searches 400 --pushes 200
