# An abandoned push landed after its repository was made public

**How it showed.** Found by the review of 688d9fc. It was found twice. A push with a secret was abandoned, `acknowledged_commit` showed that it had not landed, and the repository was opened. The push then landed, and strangers read it.

**Cause.** A later push held off a grant, but a later grant did not hold off a push. The manual also said that a read settles an unanswered push.

**Fix.** Any later write to the name drops the push. If its client is still there, it goes round again. See [the decision](../order-of-writes-and-reads.md#writes).

**Test.** `TestAnAbandonedWriteIsDroppedAfterAnyLaterWriteToItsName`, and `TestAWriteThatIsOvertakenLandsIfItsClientStays`.

**Cost.** A push whose settings change during its upload takes one more read and one more entry. Log format 4.

It was timed against 688d9fc with other fixes, in [the row for d2a30ab](../cost-of-the-fixes.md).
