# A gateway that had just woken lacked all shards

**How it showed.** After a pause of 5 s in the only gateway, searches with a timeout of 10 s lacked all shards, and came after 1 ms. The review of 688d9fc found it.

**Cause.** Two quick refusals were taken as final. The processes had closed the silent links, and a call failed at once until the next dial. And a replica that was over 8 entries behind refused without waiting.

**Fix.** A call with nobody else to ask waits for a dial, up to twice. A replica that is behind by any number of entries is waited for, until 200 ms after the first request found it so.

**Test.** `TestACallThatInsistsOutlastsALostLink`, `TestAPeerWhoseLinkFailsIsTriedAFewTimes` and `TestReplicaBehindTheAccessEpochStaysOutOfTheAnswer`.

**Cost.** If a gateway alone is cut off from all replicas of a shard, its searches now wait for them, where they failed at once after the first 5 seconds.
