# After a short fault during an import, shards stayed missing until it ended

**Found by** a tester of the core.

**How it showed.** An import ran faster than shards index. Both replicas of some shards were paused for 4 seconds. From then on every search lacked those shards, and the replicas fell further behind. When the import was stopped after 50 seconds, answers were whole 158 seconds later.

**Cause.** The backlog was published while they were silent, so they came back over 8 seconds behind, and counted as absent. Each later push was then published at once. The limit on the backlog reads the pending pushes, and there were none.

**Fix.** If a shard has no replica in sync, pushes wait for one that is at work on what it missed. It then has only that to do before it answers, and the limit on the backlog holds the import back.
One that fails to stage holds nothing back, as before. Asking also that it had received the newest entries was wrong: a replica reads only 512 entries ahead.

**Tests.** `TestPushesWaitForAShardThatIsWorkingThroughABacklog`. On real processes, with the import going on, answers were whole after 40 seconds, and still lacked shards after 130 without the fix.

**Cost.** While such a shard catches up, the pushes that touch it are late, and reported as lag. They were searchable at once, without that shard.
