# One bad bit in one etcd member stopped a catalog

**Found by** the review of 688d9fc.

**How it showed.** A catalog with an empty disk exited at every start with "the log is damaged", though the other two members had the entry whole.

**Cause.** Values were checked after one member's answer had been chosen, and each process asks the first member first.

**Fix.** They are checked inside the attempt, so a bad value is that member's failure. The log is damaged, forked or trimmed only if a majority finds so. The anchor, which the log can't check, must be the same on a majority. A member with a bad entry isn't refilled, as the entry goes at the next trim.

**Tests.** `TestOneMembersBadValueIsPassedOver`.

**Cost.** A restore from a checkpoint, and each of those findings, needs two members in reach and one more read.
