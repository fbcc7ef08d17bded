# A split's parent passed for stuck

**Found by** `TestAPushThatIsLostInMidSplitPausesItUntilAFullPush`, in CI and then in one of 12 runs. No release had the bug.

**Cause,** by reading. A parent that needs repair may retire beside damage, since it may be stuck for good. But every parent needs one for a moment after a loss. If its halves were repaired first, it retired.

**Fix.** The leader gives a parent 15 seconds to be repaired.

**Test.** That one, which doesn't force the order.

**Cost.** Backups can fail for 15 seconds longer beside a parent that is stuck.
