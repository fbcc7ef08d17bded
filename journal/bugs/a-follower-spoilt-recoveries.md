# A follower ended for good, blocked a restore, hid a good state, or left a false alarm

**Found by** a model that tested backups and recoveries.

**How it showed.** After a recovery had decided twice, every backup to the old destination was refused. A follower's pin made an emptied bucket count as a cluster's. No state from before a loss was named until the next base. And no plain backup ended the alarm of a follower that was gone.

**Cause.** A backup stored a seed from which no cluster had run, and which the second decision dropped. Any object counted as a cluster's, notes included. Only states that no increment continued were named. The follower's receipts were dropped only by a run that both found increments and succeeded.

**Fix.** No backup stores anything while the archive ends with a seed, and a follower waits. Only data, markers, gathered disks and adoptions show that a store is used. The last state before each loss is named. A run retires the follower before it prunes the increments, and a receipt that a recovery or a move leaves ends with any backup. A second model found destinations with no increment left, so a receipt also names its destination.

**Tests.** `TestAFollowerOutlastsARecoveryThatDecidesTwice`, `TestAFollowersPinLeavesAnEmptiedStoreFreeForARestore`, `TestTheStateBeforeALossIsNamedThoughAnIncrementContinuesIt` and `TestTheStatusHasAFollowersLag`. The last no longer reads a flag of the result, and `TestNothingVouchesForAStoreThatTheClusterHasLeft` now expects the refusal after a recovery.

**Cost.** A recovered or moved cluster can't be backed up before its first start.
