# A flood of brief calls from the admin or a pusher has no bound

**How it showed.** The author of [the door](one-door.md) saw it by reading. Of 300 reads of a repository at once with such a token, all are in the catalog together. What that does to others' searches was not measured.

**Cause.** These callers take no turn for brief calls and writes, so that no flood of searches holds up a revocation.

**Fix.** None: **this is still open.** It needs a queue of their own, in which a removal waits neither behind its caller's flood nor behind grants that wait 10 s. That was not built.

**Test.** `TestAFloodFromATokenThatWritesWaitsInTheGateway` is marked as a known bug.

**Cost.** None.
