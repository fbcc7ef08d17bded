# A refill was reported as lag

**Found by** a tester of the core.

**How it showed.** A damaged repository whose last push was a minute old, and indexed, was listed in `lag` with 15 seconds.

**Cause.** A gateway heals a repository with a push of the same commit, and the report counted it as a client's.

**Fix.** The report passes over refills, whether pending or published after the snapshot. The repository is in `damaged` meanwhile.

**Tests.** `TestARefillIsNoLag`.

**Cost.** None.
