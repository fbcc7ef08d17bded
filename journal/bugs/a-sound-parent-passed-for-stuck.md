# A split's parent passed for stuck

**Found by** `TestAPushThatIsLostInMidSplitPausesItUntilAFullPush`, in CI and then in one of 12 runs. No release had the bug.

**Cause.** A parent that needs repair may retire beside damage, since it may be stuck for good. But every parent needs one for a moment after a loss. If its halves were repaired first, it retired.

**Fix.** It counts as stuck only once each of its replicas reports a push that it can't read, or that it can't be restored. That is the rule by which data is given up.
A first fix gave it 15 seconds, which a large shard's checkpoints outlast.

**Test.** `TestAParentIsNotRetiredWhileItMayHaveALastCopy` repairs the halves first, and fails with that timer.

**Cost.** None. A stuck replica says so after 10 to 30 seconds.
