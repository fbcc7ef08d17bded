# A rollback of under 30 s passed for a restart

**How it showed.** A snapshot from 12 s before a crash was put back beside the shards' newer disks. The cluster started, and a revoked token worked. Found by a tester of the store's fixes.

**Cause.** A shard process noted its place in the log only when it saved its access table, every 30 s.

**Fix.** It overwrites one sector with no sync, at first each second and [now as entries arrive](rollback-stays-hidden.md), which hundreds of processes on one disk can afford.

**Test.** `TestWhatAProcessHasSeenIsOnItsDiskAtOnce`.

**Cost.** A small write for each tick of the log. After a power cut, what the kernel had yet to write stays hidden.
