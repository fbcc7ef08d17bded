# A burst of pushes took all the room

**Found by** repeating the test of quotas on real processes. It failed 3 runs of 24.

**How it showed.** One owner sent eleven pushes of a megabyte within a second, to a new cluster with a disk of 48 MB. Another owner's push of a few bytes then got 413.

**Cause.** The leader first worked the room out a second after it began, and took every push until then. And until a report shows a push, it was priced at what it writes, though it also adds as much to the reserve for merges. So one owner could take over all of the room between two reports.

**Fix.** A leader looks ten times a second until a disk has reported. Earlier pushes that no report shows yet count twice against the next one.

**Test.** `TestABurstBetweenTwoReportsLeavesRoomThoughItAddsToTheReserve`. The test on real processes then passed 24 of 24.

**Cost.** A burst waits once it has taken about half of the room within four seconds, where that was eight ninths.
