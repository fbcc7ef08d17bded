# What the fixes after fed33ff0 cost

e668dc6f was timed against fed33ff0 three times in turn, by [the earlier method](cost-of-the-fixes.md#method), but with 2,000 repositories and 500 pushes a second.
The fixes weren't timed apart. The host was a little calmer for the newer commit in each pair, so the table shows no gain.

| Every run | fed33ff0 | e668dc6f |
|---|---|---|
| A search, p50 | 8.7, 8.7, 6.1 ms | 8.1, 6.9, 5.9 ms |
| A search, p99 | 47, 48, 33 ms | 43, 36, 31 ms |
| A push is acknowledged, p50 | 79, 79, 66 ms | 76, 70, 65 ms |
| A push is acknowledged, p99 | 178, 192, 112 ms | 142, 116, 107 ms |
| A change of access, p99 | 184, 201, 139 ms | 171, 129, 144 ms |
| CPU for the run, with its load generator | 538, 500, 477 s | 536, 515, 482 s |
| The index of 170 MB | 213, 218, 215 MB | 254, 253, 254 MB |

No request failed. The one clear cost is the index, which is 18% larger for [its 6-grams](bugs/an-absent-name-was-too-broad.md).
These shards fit in memory. A full shard will have less of its index cached, which wasn't measured.
