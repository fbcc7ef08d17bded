# A push was called searchable while no shard had it

**How it showed.** Found by the review of 688d9fc. With all shard processes paused, `wait=true` gave `searchable: true` after 3 seconds, and the next search lacked the push.

**Cause.** The wait ended once the push was visible, and a shard that is down holds no push back.

**Fix.** The gateway then asks the leader whether a replica of each touched shard has applied it, and goes on asking. A repeat doesn't know what the first attempt touched, and waits for all of the repository's shards.
Publication and a grant's wait are as they were.

**Test.** `TestAPushIsSearchableOnlyOnceItsShardsHaveIt`.

**Cost.** One more call for each push that waits. With a shard down, such a push takes 60 seconds to be answered.

It was timed against 688d9fc with other fixes, in [the row for d2a30ab](../cost-of-the-fixes.md).
