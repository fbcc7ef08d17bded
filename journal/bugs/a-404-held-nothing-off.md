# An abandoned write created a repository after a 404

**How it showed.** Found by the review of 688d9fc. A `PUT` that creates a public repository was abandoned, and a `DELETE` of the name got 404. The `PUT` then landed, and the next push to that name was public.

**Cause.** A refusal left no stamp.

**Fix.** A 404 stamps the name. Only a caller who may write the name gets that far. See [the decision](../order-of-writes-and-reads.md#writes).

**Test.** `TestAnAbandonedWriteIsDroppedAfterAnyLaterWriteToItsName`, in its table of absent names.

**Cost.** A row for each such name, until the snapshot horizon. Log format 4.

It was timed against 688d9fc with other fixes, in [the row for d2a30ab](../cost-of-the-fixes.md).
