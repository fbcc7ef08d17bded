# Twins that stalled for 350 ms were called missing

**How it showed.** In a wide cluster, a search gave up a shard whose replicas had both been silent for 350 ms. A model found it among the journal's caveats.

**Cause.** [A rule](../missing-or-late.md#twins-that-fall-silent-together) took them for dead, to shorten the wait after a real loss.

**Fix.** The rule is deleted.

**Test.** `TestTwinsThatStallForHalfOfASearchAreNotMissing`.

**Cost.** For a second after both twins die, searches wait until their timeout. By the earlier measurement, the p99 of those 5 s goes from 525 back to 906 ms.
