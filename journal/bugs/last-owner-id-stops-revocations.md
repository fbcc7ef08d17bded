# When owners' ids ran out, revocations were refused

**How it showed.** Found by the review of 688d9fc. With the last of 67 million ids taken, every change of settings and every push was refused.

**Cause.** One check refused them all, whatever they needed, and ids of owners were never used again.

**Fix.** Only a change that needs a new id is refused. An owner's id is free again a horizon after its last name has gone, as a reader list's is. Ids that earlier releases dropped stay unused.

**Test.** `TestOnlyAChangeThatNeedsAnIDIsRefusedWhenThereIsNone` and `TestAnOwnersIDIsReusedOnceNoSnapshotCanMeetIt`. `TestAnOwnerThatGetsAnothersIDGetsNoneOfItsFiles` adds a shard, which knows no owner's name: to it, the new owner is the old one with a new repository.

**Cost.** Log format 4.
