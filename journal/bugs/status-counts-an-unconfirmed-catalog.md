# The status allowed stopping the only catalog that answered users

**How it showed.** A model that tested growing a cluster found it. Searches got 503 for 3 to 4 seconds in a rolling restart.

**Cause.** A restarted catalog counted as a spare before shard processes had confirmed its log.

**Fix.** It counts once it is confirmed, and while it reaches the log.

**Test.** `TestACatalogCountsOnlyWhileItAnswersUsers`.

**Cost.** One read of etcd by each catalog for each status.
