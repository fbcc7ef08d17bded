# What a search costs in a small shard

## The problem

With 2,000 shards of 30 MB on real machines, `shard.Search` was half of a shard process's CPU, at about 550 µs for a
request over four shards. Most requests find nothing. Each shard has about seven segments and three runs, and eight
processes share the caches, so nearly every read of an index is a miss.

`BenchmarkSmallShards` has that shape, and gave a profile much like the real one. Its first form searched at a sixteenth
of the real rate, which made the checksums of new pages look like a tenth of the cost. They are 1%.

## Steps

Each pair ran side by side, on a shared 32-vCPU Xeon VM. Repeats differ by about 4%. The benchmark changed between rows,
so compare only within one. Figures are µs of CPU for a request.

| Step | Before | After | Commit |
|---|---|---|---|
| Evaluate a segment of up to 4,096 blocks on the stack, and stop at the list that empties it. Stop looking up a larger one's lists at a short one. Try `repo:` and `org:` before the content, and make no source for an empty segment. | 205 | 151 | 73bd3c3 |
| Don't check the pages of a segment built in memory | 145 | 143 | dropped |
| Touch four directory entries before using any, so that their misses overlap | 143 | 138 | 0046cf3 |
| The same for a signature's rows | 152 | 156 | dropped |
| Merge one-push segments after 0.5 s, not 1 to 2 s | 156 | 152 | dropped |
| Search up to 8 windows on the stack, which made the lazy lookups needless | 142 | 146 | 16fc43d, e5724d2 |
| Intersect each four lists rarest first | 115 | 111 | d59bd01 |
| **All** | **163** | **111** | |

The sixth gained nothing. I kept it because it leaves one mechanism instead of two, and large segments as they were. On
2.3 GB in one shard an ordinary page took 0.77 ms before and 0.78 after (means of four); on the 1 GB of real repositories,
0.56 ms both times. The full size was not run again.

I hoped for a half and got a third. What remains is flat: 40% reading the lists and rows that rule segments out, 35% on
real candidates, 8% parsing and planning. Halving it would take fewer segments, but a shard's upkeep (2.5 ms a second)
already costs two thirds of what its searches do, so merging more would only move the cost.
