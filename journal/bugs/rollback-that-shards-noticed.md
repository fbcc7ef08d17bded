# The cluster started on a rollback that its shards had noticed

**How it showed.** Old copies of etcd, the store and the catalog's disk were put back beside the shards' disks. A revoked token worked and a private repository was public, with only a warning in the shards' logs. Found by the review of 688d9fc.

**Cause.** A shard process set aside what the log lacked, and told nobody.

**Fix.** It notes the newest entry that it has seen, with its history, and reports that if the log of that history lacks it, or if the log is of a history that it has left. The fold judges the report and records it. Every catalog then stops, also after a restart, and a recovery counts it as a loss. A replica's own position wouldn't do as the proof: it names no history, so a restore would pass for a rollback.

**Test.** `TestARollbackThatOnlyTheShardsDisksShowIsRefused`, and `TestProcessesThatOutliveARollbackNeverAnswerFromWhatWasLost`, which now needs a recovery.

**Cost.** One more call when a shard process starts, and a small write each second. Log format 4. The old state was still [answered until a process reported](rollback-stays-hidden.md).
