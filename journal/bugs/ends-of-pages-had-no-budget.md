# The ends of unread pages were in no budget

**How it showed.** Found by a tester of the gateway. Callers with no token asked for a page whose end, with the commits and links of 6,000 repositories, took 6 MB, and stopped reading. 300 requests that were padded to 17 kB took a gateway to 2.6 GB, and 500 plain ones at 30 a second to 4.2 GB.

**Cause.** A request that had room for its body took none for its answer. And an answer is built before it waits for room, so any number could wait with theirs for 15 s.

**Fix.** A request gives up its body's room, and takes its answer's. The answers that wait share a budget of their own, of which a caller has half. One that doesn't fit there doesn't wait.

**Test.** `TestLargeAnswersHaveRoomOrAreFew`.

**Cost.** A caller with 128 MiB of unread answers, and 64 MiB that wait, has the next refused or broken off at once.
