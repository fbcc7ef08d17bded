# A large slice was never read from a slow store

**How it showed.** Found by the review of 688d9fc. At 1.25 MiB a second, a file of 100 MiB was written in time and acknowledged. Every read of it then failed.

**Cause.** A write's time grew with its size. A read had one minute, and began again from the first byte.

**Fix.** A slice is read in pieces of 16 MiB, with a minute for each. The feeder's and the replica's own limits follow from that. One longer limit would have waited as long for a store that had stalled.

**Test.** `TestALargeSliceIsReadFromASlowStoreButNotAwaitedFromAStalledOne`.

**Cost.** One more request and one more copy for each 16 MiB.
