# A moved replica could drop a last copy

**Found by** the author of the fix for twins that wait for each other.

**How it showed.** Only by reading. A replica comes back with part of a damaged repository, catches up with the log, and is then moved. Its folder was removed, so the repository could no longer heal when the other part came back.

**Cause.** A moved folder was kept only if it was from before the last loss.

**Fix.** While any repository is damaged, its segments join what was rescued, which is [trimmed](one-damaged-repository-keeps-deleted-content.md) to what the damaged repositories need.

The first fix set the whole folder aside, where it stayed with all its deleted content. A tester of operations showed that it could also lose data: `set-aside` keeps two copies of a shard, so a move pushed out one that had a last copy.
A copy that has to make room, for any reason, now leaves its segments with what was rescued.

**Tests.** `TestAMovedReplicaLeavesOnlyWhatDamagedRepositoriesNeed`, `TestNoSegmentIsLostHoweverOftenAShardIsSetAside` and `TestAMovedShardsFolderIsKeptIfItMayHaveALastCopy`.

**Cost.** While a repository is damaged, a move frees its disk some minutes later.

What was kept this way [healed nothing](a-last-copy-on-a-former-holder-healed-nothing.md) at first.
