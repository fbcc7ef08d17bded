# What the fixes after fed33ff0 cost

c4408b07 was timed against fed33ff0 three times in turn, by [the earlier method](cost-of-the-fixes.md#method), but with 2,000 repositories and 500 pushes a second.
The fixes weren't timed apart.

| Every run | fed33ff0 | c4408b07 |
|---|---|---|
| A search, p50 | 6.6, 6.5, 6.6 ms | 6.7, 7.5, 7.2 ms |
| A search, p99 | 41, 35, 35 ms | 36, 41, 39 ms |
| A push is acknowledged, p50 | 69, 69, 67 ms | 67, 71, 70 ms |
| A push is acknowledged, p99 | 124, 116, 111 ms | 113, 120, 120 ms |
| A push is searchable, p50 | 202, 163, 161 ms | 209, 217, 202 ms |
| A change of access, p99 | 178, 127, 119 ms | 148, 166, 147 ms |
| CPU for the run, with its load generator | 507, 491, 487 s | 512, 546, 534 s |
| The index of 170 MB | 216, 219, 220 MB | 255, 256, 256 MB |

No request failed. By the medians, a search takes 9% longer, and a push is searchable 46 ms later. The likely cause of the latter is that replicas now write each staged slice to disk.
The index is 17% larger for [its 6-grams](bugs/an-absent-name-was-too-broad.md). These shards fit in memory. A full shard will have less of its index cached, which wasn't measured.

Three other commits were timed in the same way.

| Commit | A search's p50 in ms, and fed33ff0's | Its p99, and fed33ff0's |
|---|---|---|
| e668dc6f | 8.1, 6.9, 5.9; 8.7, 8.7, 6.1 | 43, 36, 31; 47, 48, 33 |
| 757aaf8f | 6.5, 6.4, 6.9; 6.6, 5.8, 5.9 | 34, 35, 37; 35, 32, 32 |
| 9109a54d | 6.8, 6.9, 6.4; 6.9, 6.7, 6.0 | 37, 33, 34; 36, 37, 32 |

At 9109a54d a push was searchable after 207, 206 and 195 ms, against 162, 197 and 192, so the 46 ms above is partly noise.
Between the first two, the hint about submodules tripled the p99 for a while. Only this benchmark showed it.

## At the end

3b52ce6c was timed four times in turn. No request failed.

| Every run | fed33ff0 | 3b52ce6c |
|---|---|---|
| A search, p50 | 6.8, 6.4, 5.7, 6.4 ms | 8.1, 6.9, 7.4, 8.0 ms |
| A search, p99 | 37, 33, 34, 34 ms | 45, 37, 40, 46 ms |
| A push is acknowledged, p50 | 69, 67, 64, 67 ms | 74, 69, 72, 73 ms |
| A push is acknowledged, p99 | 116, 112, 105, 112 ms | 132, 112, 131, 159 ms |
| A push is searchable, p50 | 214, 194, 153, 197 ms | 175, 171, 168, 172 ms |
| CPU for the run, with its load generator | 520, 486, 440, 480 s | 548, 521, 545, 546 s |

By the medians, a search takes 20% longer, its p99 is 27% longer, and the run takes 13% more CPU.
Against 4928db9a, in three more pairs, its p50 was 18.9, 7.8 and 7.9 ms beside 18.1, 7.0 and 6.8, and its p99 103, 43 and 42 beside 109, 39 and 37.
So the last fixes may have added half of that. We didn't find which. The host was busy in the first pair, and kept 3b52ce6c's cores waiting longer in all three.

faa8a6df was timed the same way, on a busy host. No request failed. Each run's times follow how long its cores were kept waiting, so these tell little beyond the CPU, which is 15% higher by the medians.

| Every run | fed33ff0 | faa8a6df |
|---|---|---|
| A search, p50 | 32, 18, 9.3, 17 ms | 9.8, 24, 28, 46 ms |
| A search, p99 | 196, 90, 66, 88 ms | 57, 125, 147, 179 ms |
| A push is acknowledged, p50 | 225, 126, 79, 127 ms | 80, 160, 187, 307 ms |
| A push is acknowledged, p99 | 607, 326, 210, 323 ms | 198, 424, 412, 4,731 ms |
| CPU for the run | 566, 507, 500, 508 s | 555, 579, 591, 628 s |
| Cores kept waiting by the host | 208, 136, 121, 166 s | 50, 166, 166, 229 s |

An earlier try, on a host that kept them waiting for 487 to 885 s, overloaded both commits.
