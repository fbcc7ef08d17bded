# What a review had only read, of the log and the store

The review of 688d9fc listed faults that it had seen in the code and not run. This is what became of each.

| What it read | Outcome | Test |
|---|---|---|
| A backup's proof counts writes that timed out and land late | [Fixed](bugs/late-writes-prove-a-backup.md) | `TestWritesThatLandLateDoNotProveABackupCurrent` |
| A 404 holds off no abandoned push | [Fixed](bugs/a-404-held-nothing-off.md) | `TestAnAbandonedWriteIsDroppedAfterAnyLaterWriteToItsName` |
| An abandoned rename lands on a later push | [Fixed](bugs/abandoned-rename-takes-a-later-push.md) | The same |
| The store is compared with the log once in a catalog's life | [Fixed](bugs/follower-leads-an-old-log.md) | `TestAFollowerThatRunsOnDoesNotLeadAnOldCopyOfTheLog` |
| A clean stop's proof ignores a disk of a later generation | [Fixed](bugs/recovery-ignores-a-later-disk.md) | `TestAnOldStoreProvesNothingBesideADiskOfALaterGeneration` |
| A restore needs no empty store | [Fixed](bugs/restore-overwrites-a-backup.md) | `TestARestoreTakesOnlyAnEmptyStoreOrItsOwnBeginning` |
| A leader's clock that is far ahead deletes live tokens | [Fixed](bugs/wrong-clock-deletes-live-tokens.md). A clock that stays wrong has [its own page](bugs/clock-wrong-for-hours.md) | `TestAWrongClockDeletesNoLiveToken` |
| On S3 one bad bit costs a restore the whole bundle | [Fixed](bugs/restore-from-s3-lost-a-whole-bundle.md) | `TestARestoreFromS3KeepsWhatIsGoodOfABadBundle` |
| An `ETag` of a lost history may equal a new one | [Fixed](bugs/version-outlives-a-rollback.md), but for a chance of 1 in 64,512 | `TestAVersionOfALostHistoryNamesNoOtherState` |
| A leader that is cut off from the gateways publishes a half-staged push | [Fixed](bugs/a-blip-published-a-half-staged-push.md) with the other gaps in reports, since the leader can't tell them apart | `TestALeaderThatHearsNoGatewayLeavesNoShardBehind` |
| A bad bit in one etcd member's head or anchor | [Fixed](bugs/bad-head-in-one-etcd-member.md) | `TestAMemberWhoseHeadHasGoneBadIsRefilled` and `TestOneMembersBadValueIsPassedOver` |
| With one Garage host down, a long backup fails | [Fixed](bugs/backup-fails-with-a-store-host-down.md) | `TestABackupThatTheCollectorOvertakesMovesOn` |
| A versioned bucket's empty pages outlast a listing | [Fixed](bugs/listing-gives-up-among-empty-pages.md), up to a new leader's 30 seconds | `TestAListingOutlastsTheEmptyPagesOfAVersionedBucket` |
| Garage may list an object that it can't give | [Fixed](bugs/failed-write-passes-for-a-copy.md), if the failed run can leave a note | `TestANameThatAFailedWriteLeftInABackupIsNoCopy` |
| A catalog on a slow link starves | [Fixed](bugs/slow-link-starves-a-catalog.md) | `TestLargeEntriesAreFollowedOverASlowLink` |
| A leader that can't checkpoint never steps down | [Fixed](bugs/leader-that-cannot-checkpoint-stays.md) | `TestALeaderThatCannotCheckpointIsRelieved` |
