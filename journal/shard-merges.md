# When a shard indexes and merges

## The problem

Searches want one segment. A load wants few rewrites. And each rewrite is uploaded with the next checkpoint, by up to
2,000 shards. Slices arrive as 8 KB or as 16 MB.

## Small slices wait unindexed

I assumed that merging indexes is far cheaper than building them. That holds for large ones only: under a few megabytes,
the cost for each posting list dominates. Loading 50,000 tiny pushes (288 MB) into one shard, with the generator's own
9 s of CPU included:

| Text that may wait in memory, with filters but no postings | CPU | Commit |
|---|---|---|
| 256 KB | 56 s | 8e2cc51 |
| 4 MB | 43 s | bd6d619 |

So I chose 4 MB, and guessed that searching it would cost 40 µs. On 16 machines at 400 queries a second it was 45% of
all shard CPU: those filters are never in cache when a process has many shards. Now the limit is 4 MB only in a shard that
nobody is searching. For the others it went to 256 KB (f0e4048), and then to 1 MB once the filters were bit-sliced
(ba818ec), because each extra segment costs every search. With that and later flushes, a shard under three pushes a second
has 6.3 segments and runs on average, down from 7.4. [Quiet shards](quiet-shards.md) tries those limits again, at the peak.

## Merge work follows the bytes pushed

The first policy merged a shard into one segment whenever it had been quiet for a second and a 64th of it was outside
the largest. That suits one load followed by searches. With 2,000 small shards under a trickle of pushes, merging was
63% of shard CPU. Since 61c9dca a part is rewritten only for a gain of an eighth, or once at the end of the load that made
it. The one rule that isn't proportional is the sweep, since deleted text must leave the disk however little it is. It
waits a second for each 4 KB of the shard; [upkeep](upkeep.md) has the rules for large ones. That left deleted files on an idle cluster's disks for
minutes, which a test on real processes caught, so an idle shard waits only a second for each 64 KB. The price is that a settled shard that gets a few more
pushes keeps two or three segments.

## Dropping a blob that a push is about to use

Staging skips content that the shard has, and a merge that takes minutes may be dropping that very blob. Checking again
when the merge commits would mean building a segment under the shard's lock. Instead the merge marks what it will drop
before it starts, under the lock that staging takes to pin its blobs. A later push finds a marked blob absent and indexes
it afresh. A blob can then be in two segments, which concurrent pushes cause anyway, and the scan sees equal keys once.

## Publishing a large push

Its events become runs while it is staged, and publishing stamps them with the epoch. What remains is finding the blobs
whose rank improves. Looking up each added blob (bd6d619) and walking each segment's docs (f34e9b3) took 59 and 121 ms
for 250,000 files, in single runs under different load, so the comparison settles little. I kept the second: the end of a
merge needs that code anyway.
