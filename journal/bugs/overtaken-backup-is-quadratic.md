# A backup that the collector overtook took quadratic time

**How it showed.** A backup that outlasted `--object-age` found its bundles collected, and took 10 s of CPU for 3,000 of them and 147 s for 12,000. Found by the review of 688d9fc.

**Cause.** It read every recent push once for each bundle that it lacked, and asked the store for each again.

**Fix.** One pass over the pushes judges all of them.

**Test.** `TestABackupJudgesAllBundlesThatItLacksInOnePass`, which counts allocations.

**Cost.** None.
