# A count by repository of a widely shared file was never exact

**Found by** a model that tested a wide cluster.

**How it showed.** With 1,200 copies of one file on 512 shards, `by=repo` gave an estimate and no groups, whatever its timeout.

**Cause.** A round's room for groups was shared evenly among shards, but all copies of a file are on one.

**Fix.** Once a sample has shown that there are few files in all, any shard may use the whole room.

**Test.** `TestACountByRepositoryIsExactThoughOneShardHasAllItsGroups`, in which a stand-in plays the crowded shard.

**Cost.** Such a count takes a sample first.
