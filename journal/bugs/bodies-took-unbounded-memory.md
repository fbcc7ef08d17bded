# Bodies took unbounded memory

**How it showed.** 300 searches with bodies of 8 MiB, less their last byte, grew a gateway by 5.4 GB. No token was needed. The review of 688d9fc found it.

**Cause.** A body was buffered before any queue.

**Fix.** [The door](../one-door.md) reserves eight times a body's length, which is what a list of short names takes once decoded, before it reads past 16 KiB. A reader's body may be 1 MiB.

**Test.** `TestBodiesTakeBoundedMemoryAndStalledOnesGiveWay`.

**Cost.** The admin can have two bodies of 8 MiB in progress on a gateway. A third waits.

It was timed against 688d9fc with other fixes, in [the row for d2a30ab](../cost-of-the-fixes.md).
