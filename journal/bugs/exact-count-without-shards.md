# A count that lacked shards was called exact

**Found by** the review of 688d9fc.

**How it showed.** With a shard down, a count had `shards_missing` and `exact: true`, and a program that read only `exact` took a short number for the true one.

**Cause.** `exact` said only that no sample was drawn.

**Fix.** It also needs every shard. Bounds still come only with a sample, since nothing bounds what a missing shard holds.

**Test.** `TestACountThatLacksShardsIsNotExact`. The checker now knows an estimate by its bounds, so it goes on judging the numbers of a count that lacks shards.

**Cost.** None.

**A second reader.** Not yet tried.
