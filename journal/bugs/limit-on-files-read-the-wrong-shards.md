# The limit on files judged a push by the wrong shards

**How it showed.** The independent check read it in [the new limit](../room-for-files.md). With one of four processes full, a push that didn't touch it got `too_large`. For the same reason, one that did touch a full process could be taken.

**Cause.** A push lists its shards as a Roaring bitmap. The leader read those bytes as a `sharding.Set`, which is the form in a repository's row. Any bytes decode as such a set, so nothing failed.
The tests of `tableRoom` gave it the shards directly.

**Fix.** It decodes the bitmap, and takes the live shards that overlap it. No other code converts bytes to a `sharding.Set`.

**Test.** `TestTheLeaderJudgesAPushByTheShardsThatItTouches`, through the leader's own `Submit`.

**Cost.** None. No release had the limit.
