# A backup's disk that had filled once stayed full

**Found by** a model that followed the operator's procedures with slips.

**How it showed.** After a burst, the failed runs' objects filled the destination, and every later run failed.

**Cause.** A run pruned only after it had stored its mark.

**Fix.** After a failure, a run or a follower removes the objects that were begun after the newest mark, that its state has released, and that the source no longer has. The last spares what another run has pinned. A single run then tries again.

**Tests.** `TestABackupFreesADestinationThatFailedRunsHaveFilled`.

**Cost.** A failed run lists the destination once more.
