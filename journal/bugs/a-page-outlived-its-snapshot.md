# A page outlived its snapshot

**Found by** a tester of the core.

**How it showed.** A page of 25 MB was read at 200 kB/s while its snapshot expired. It ended with 9 of 40 files, and called all four shards missing.

**Cause.** Only exports pinned their snapshots. A page may be read for 2 minutes, and a later page's snapshot may have only one left.

**Fix.** A page whose delivery has taken 2 s pins its snapshot, with the code that exports use. So does a file's download, which the tester had read to have the same fault.

A tester of that fix began a page in its snapshot's last 2 s, when the pin comes too late. So a page or a count at a chosen snapshot that lacks shards asks the catalog whether the snapshot is still kept, and gets 410 or is broken off if it isn't. A tester of the core then showed the same of an export that began in the last 200 ms, in 7 of 31 expiries, so exports ask too.

**Tests.** `TestShardsAreNotCalledMissingForASnapshotThatHasJustExpired`, `TestAPageKeepsItsSnapshotWhileItIsReadSlowly` and `TestAFileKeepsItsSnapshotWhileItIsReadSlowly`.

**Cost.** A timer for each page, and calls to the leader for a slow one.
