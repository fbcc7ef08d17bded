# An upgrade was finished while a shard's only process was down

**How it showed.** A model that tested the operator's promises paused the only shard process of `spur up` in mid-upgrade, and restarted the catalog. The upgrade was finished, and the shard was then missing until it had been indexed again.

**Cause.** The check for replicas that may still be indexing passed over processes that were down. A new leader has no report of theirs.

**Fix.** It waits for those too, while any shard is missing.

**Test.** `TestAReplicaThatHasNotReportedMayStillBeIndexing`.

**Cost.** An upgrade can't be finished until such a shard is back, or has been rebuilt elsewhere.
