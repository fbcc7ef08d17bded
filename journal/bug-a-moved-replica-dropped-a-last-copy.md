# A moved replica could drop a last copy

**Found by** the author of the fix for twins that wait for each other.

**How it showed.** Only by reading. A replica comes back with part of a damaged repository, catches up with the log, and is then moved. Its folder was removed, so the repository could no longer heal when the other part came back.

**Cause.** A moved folder was kept only if it was from before the last loss.

**Fix.** It is set aside while any repository is damaged.

**Tests.** `TestAMovedShardsFolderIsKeptIfItMayHaveALastCopy`, which checks only the decision.

**Cost.** While a repository is damaged, moving shards frees no disk until the operator empties `set-aside`. That holds at most two copies of a shard on a process.
