# Of two overlapping pushes of one commit, the slower lost its attributes or source

**How it showed.** Found by a tester of the core. The slower push got 200, though it had other attributes, or another source, and neither took effect.

**Cause.** The catalog took it for a twin by its digest, which left attributes out, and returned before it looked at the source.

**Fix.** The digest covers attributes, so such a push gets 409. A twin is judged as a repeat is, source included.

**Test.** `TestOverlappingPushesOfOneCommitAreJudgedAsIfInTurn`.

**Cost.** 8 bytes for each stored commit.

It was timed against 688d9fc with other fixes, in [the row for d2a30ab](../cost-of-the-fixes.md).
