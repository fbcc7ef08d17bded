# A full disk stopped the searches of `spur up`

**How it showed.** A model that tested disks filled the one of `spur up`. Searches got 503 until there was room again.

**Cause.** A search asks the catalog, which asks etcd whether any revocation is newer. Both ended at their first refused write, and neither can start without room. The heartbeat alone made sure of such a write.

**Fix.** We first argued that nothing could help, since answering without them is unsafe and a reserve that is freed gets taken. That missed a third way: neither needs room if nothing is written.
A lone etcd member now refuses writes while under 4 MiB are free, with the error of a full quota, which the catalogs already outlast. Its write-ahead log was allocated ahead, and now 4 MiB of its database are too, for what it has answered and not yet copied there.
The catalog's writes to its log and manifest wait for room, as on a stalled disk.

A process that ends while the disk is full still can't start. That can happen if the file system allocates nothing ahead, if it reports the full disk only at a sync, or if etcd's database must grow by over 4 MiB just then.

**Test.** `TestSearchesGoOnWhileTheOnlyDiskIsFull` fills a real file system, and got 503 before the fix. It is skipped where no private mount is allowed. `TestWritesWaitForRoomWhileReadsGoOn`.

**Cost.** A `statfs` for each write, and 4 MiB of disk. Writes are refused 4 MiB sooner, and revocations are among them, while searches go on. One of several catalogs whose disk is full no longer ends: it answers each write a second late, until its memory table is full and another takes the lead.
