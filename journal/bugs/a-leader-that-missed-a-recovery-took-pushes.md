# A leader that had missed a recovery took pushes while it listed the store

**Found by** a model that tested [the earlier fix](a-paused-host-missed-a-recovery.md).

**How it showed.** A leader was paused or cut off through a recovery, and then reached the store again. It acknowledged pushes until its listing of the archive ended, and the recovered cluster lacked them.

**Cause.** Answers wait only 3 seconds for that listing after a pause, and not at all after a cut, since searches must go on without a store.

**Fix.** A recovery deletes the markers of earlier generations once its seed is stored, and so does the catalog that starts from the seed. A leader acknowledges no push without its marker, and lists the archive before it stores another.

**What stays.** Searches, and writes that store nothing, go on until the leader has listed the store (`TestAHostThatMissedARecoveryAnswersNothingWithoutItsStore`). A recovery of machines now refuses until the operator gives that host up with `--lost`.

**Test.** `TestALeaderThatMissedARecoveryAcknowledgesNoPushHoweverSlowlyItsStoreLists`.

**Cost.** None for a push.
