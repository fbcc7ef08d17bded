# A rollback of all but the shards' disks can undo a revocation

**How it showed.** The author of [the shards' report](bug-rollback-that-shards-noticed.md) saw it by reading. Old copies of etcd, the store and the catalogs' disks are answered until a shard process reports them. They stay hidden if the process's last note is no newer, as after a crash within a second, or if it is back over `--snapshot-age` after the log has passed its epoch.

**Cause.** Only the shards' disks know. Their note is written once a second, and the catalog keeps the hashes of entries only as long as snapshots.

**Fix.** None: **this is still open.** Waiting for the shards at each start would stop a cluster that has lost their disks, which are only caches. A synced note before each answer would put every shard's disk on the path of a write. Keeping old hashes changes the fold. None was tried.

**Test.** `TestARollbackOfAllButTheShardsDisksUndoesNoRevocation` is marked as a known bug.

**Cost.** None.
