# An abandoned rename took a later push with it

**How it showed.** Found by the review of 688d9fc. A rename was abandoned, and a push to the old name got 200. Then the name got 404, and the push was under the other.

**Cause.** A push held off only a grant.

**Fix.** It holds off a rename and a change of source too, and a push is refused if a rename lands during its upload. See [the decision](../order-of-writes-and-reads.md#writes).

**Test.** `TestAnAbandonedWriteIsDroppedAfterAnyLaterWriteToItsName`, and `TestAPushIsRefusedIfItsNameNoLongerHoldsWhatItRead`.

**Cost.** A rename of a busy repository may go round again, and a push that a rename interrupts must be sent again. Log format 4.

It was timed against 688d9fc with other fixes, in [the row for d2a30ab](../cost-of-the-fixes.md).
