# Two hosts under one name lost repositories with the same id

**Found by** the review of 688d9fc.

**How it showed.** By reading: of two organisations on `host/one` and `host/two`, a repository with the other's id was dropped in silence.

**Cause.** Targets were told apart by the host's name and the id.

**Fix.** The time of creation counts too, as it does for a reused id.

**Tests.** `TestTwoHostsUnderOneNameMayShareAnID`.

**Cost.** None.
