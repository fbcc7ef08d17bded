# A new gateway lacked all shards

**How it showed.** With one of three catalogs paused, a gateway that had just started answered 200 with all shards missing, for half a second. A round of 300 ms could also take 500. The review of 688d9fc found both.

**Cause.** The map followed the log's stream, which waits a second for a silent catalog. Requests waited 500 ms for it, whatever their deadline, and then asked nobody.

**Fix.** The first map comes by a hedged call. Requests wait for it until their own deadline, in a gateway's first 2 seconds. With no map every shard is [late](../missing-or-late.md), which gives 503.

**Test.** `TestRequestsWaitBrieflyForTheFirstMap`.

**Cost.** A cluster that has never had a shard process answers searches with 503, and no longer with all shards missing.
