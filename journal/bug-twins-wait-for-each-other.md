# Twins that each lack another lost bundle wait for each other

**Found by** a tester of the promises.

**How it showed.** A recorded run with faults of the store left a shard missing for over 3 minutes after they ended. A set case repeats it, also on 688d9fc: each twin alone takes one push, and both bundles are destroyed.

**Cause.** By reading: the twins report different pushes as unreadable, so the leader gives up neither. The one behind needs the other's checkpoint, but that one is blocked too, and has asked for a checkpoint past its own epoch, so it uploads none.

**Fix.** None: **this is still open, and no fix was tried.** A blocked replica could upload a checkpoint that is newer than the last, though not past that epoch. It must not push out the last good one, or end the request.

**Tests.** `TestTwinsThatEachLackAnotherLostBundleDoNotWaitForEachOther` is marked as a known bug.

**Cost.** None.
