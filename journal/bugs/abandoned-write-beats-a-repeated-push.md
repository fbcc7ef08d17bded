# An abandoned deletion or push landed on top of a repeated push

**How it showed.** Found by the review of 688d9fc. A deletion was abandoned, the present commit was pushed again and acknowledged, and then the repository was gone.

**Cause.** A repeat was answered from a read, and left nothing in the log for the check of order to see.

**Fix.** A repeat is a command, which stamps the name and changes neither the version nor the push number. See [the decision](../order-of-writes-and-reads.md#writes).

**Test.** `TestAnAbandonedWriteIsDroppedAfterAnyLaterWriteToItsName`, in its column of repeats.

**Cost.** A repeat takes an entry of the log, and fails while the cluster takes no writes. Log format 4.

It was timed against 688d9fc with other fixes, in [the row for d2a30ab](../cost-of-the-fixes.md).
