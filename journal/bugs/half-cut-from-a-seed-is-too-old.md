# A half that was cut from a seed again stayed missing

**How it showed.** A model that tested recovery saw it once. Two halves with bad checkpoints were missing for over 4 minutes.

**Cause.** They fell back on their parent's checkpoint, which was older than their own floor. So each new replica was retired as too old.

**Fix.** While its parent is live, a half is told the lower of the two floors. The parent holds the log and the bundles back to there.

**Test.** `TestTheLogReachesBackToEverySeedOfAHalf`. The outage itself wasn't reproduced.

**Cost.** None.
