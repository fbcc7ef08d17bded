# Large pushes deadlocked

**How it showed.** Two pushes of 3.5 million files, whose clients paused for a moment, stood still for 120 s. An unrelated push of 2 MB got 429. The review of 688d9fc found it.

**Cause.** A push keeps a part of its memory while its client is slow, and then waits for the rest. The queue was first come, first served. The second push couldn't fit until the first had ended, and stood in front of it.

**Fix.** A push that fits passes one that doesn't. That can't deadlock, since holdings grow only when a push is let in, so the last to be let in can always go on.
Those who pass leave room for the first who waits, unless that one is waiting for another's client.

**Test.** `TestAPushThatCannotFitBlocksNoneThatCan` and `TestSmallerPushesCannotKeepALargerOneOut`.

**Cost.** None seen.
