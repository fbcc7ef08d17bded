# Slow readers got everyone refused

**How it showed.** 384 downloads or large pages that nobody read got every other search 429, from an idle cluster. 114 such exports did the same to exports. The review of 688d9fc found it.

**Cause.** Each kept its memory until its client had been silent for 120 s, or without end if it read a little. Callers could take the memory down to nothing, half at a time.

**Fix.** A request that lacks memory has the queue drop a client that keeps another caller's waiting: see [the door](../one-door.md). Downloads and large pages also leave 12 MiB to ordinary searches.

**Test.** `TestStalledDownloadsGiveWayToASearch`, `TestAStalledClientGivesItsMemoryToAnotherCaller` and `TestDownloadsThatMoveLeaveRoomForASearch`.

**Cost.** While a gateway's memory is full, a paused download or export may be broken off before its 120 s.

It was timed against 688d9fc with other fixes, in [the row for d2a30ab](../cost-of-the-fixes.md).
