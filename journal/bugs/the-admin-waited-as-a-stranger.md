# The admin could change nothing until a shard process was up

**Found by** the model that made [the fix for copied stores](revoked-tokens-pushed-to-a-copy.md), when it tried that on real processes.

**How it showed.** While the catalog waited for shard processes, `spur drain` got 503, though that is how the wait is ended. So did a revocation.

**Cause.** A write first reads the newest epoch. Without a token it sent empty credentials, which are a stranger's.

**Fix.** It sends none.

**Test.** `TestTheAdminWritesWhileACatalogWaitsForShardProcesses`.

**Cost.** None.
