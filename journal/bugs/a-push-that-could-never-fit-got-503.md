# A push that could never fit was told to try again

**How it showed.** In CI, `TestAPushThatWouldFillAShardsMemoryIsRefusedAndChangesNothing` once got 503 in place of 413, a second after its cluster had started.

**Cause.** A process that hadn't weighed its rows counted as one that might have any room, however empty it was.

**Fix.** Such a process's figure is the least room that it has. It stands unless the leader [knows of more](the-leader-forgot-the-room-for-files.md).
A first fix left a second way to the 503: the leader kept the one shard of a process's first report, and so priced a push too low. So every report now gives its shards.

**Test.** `TestAPushThatCanNeverFitIsToldSoBeforeRowsAreWeighed`.

**Cost.** Until the upgrade is finished, a new leader knows no earlier figure. Passing rows can then count against everyone for its first seconds. No release had the bug.
