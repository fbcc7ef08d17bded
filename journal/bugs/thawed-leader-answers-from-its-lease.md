# A leader that had been frozen answered from its lease

**How it showed.** The journal admitted it, and the review of 688d9fc ran it. The leader's machine is frozen with both clocks stopped, and a successor answers a revocation.
For up to 400 ms after it thaws, the old leader begins searches with the revoked token.

**Cause.** The lease measured time by clocks that had stood still.

**Fix.** The lease is gone, and no read relies on a clock. See [the decision](../order-of-writes-and-reads.md).

**Test.** `TestAThawedLeaderHidesNoWriteThatItsSuccessorAnswered` gives the two leaders virtual clocks of their own, and stops one.

**Cost.** That of [the other bug of the lease](revoked-token-reads-while-the-leader-applies.md). A search also needs a majority of etcd's members at that moment, where the lease bridged up to 400 ms without them.

It was timed against 688d9fc with other fixes, in [the row for f1c7d51](../cost-of-the-fixes.md).
