# Disks that hung held requests without end, and their replicas were never rebuilt

**Found by** a model that stalled disks.

**How it showed.** A stalled audit disk hung every search and change. A stalled log disk hung every request that logged, and a stalled folder store every push. A shard process on such a disk kept its replicas for good.

**Cause.** No context ends a call on a file, and a disk that hangs fails none.

**Fix.** One gate bounds such a wait: 3 s for the audit log, 1 s for a line of the log, and a minute for a store. Later callers are then refused at once. A shard process syncs a byte every 10 s, and stops reporting while that takes over 30 s, so it is replaced as any that is down.
The audit log also syncs each line at once now, with no request waiting, so a power cut loses only the lines whose sync was under way.

**Tests.** `TestAWriteToADiskThatHangsFailsUntilTheDiskAnswers`, `TestALogThatNobodyReadsHoldsOnlyItsFirstLineUp`, `TestACallOnAFolderThatHangsFails` and `TestADiskCountsAsHungOnlyWhileAProbeIsLongOverdue`.

**Cost.** A goroutine for each such call. Lines of the log are dropped meanwhile. A folder's listings and deletes still wait.
