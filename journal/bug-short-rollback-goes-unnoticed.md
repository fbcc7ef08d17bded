# A rollback of under 30 s passed for a restart

**How it showed.** A snapshot from 12 s before a crash was put back beside the shards' newer disks. The cluster started, and a revoked token worked. Found by a tester of the store's fixes.

**Cause.** A shard process noted its place in the log only when it saved its access table, every 30 s.

**Fix.** It overwrites one sector each second, with no sync, which hundreds of processes on one disk can afford.

**Test.** `TestWhatAProcessHasSeenIsOnItsDiskWithinASecond`.

**Cost.** A small write each second. The last second before a crash stays hidden, and after a power cut what the kernel had yet to write.
