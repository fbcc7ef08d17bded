# A recovery kept the other copy's history

**Found by** a model that tested the manual's steps after two copies of a cluster have run on one store.

**How it showed.** One of three etcd hosts had no catalog, and the other copy had run longer. `spur recover` on each machine of the copy to keep exited with 0, in either order.
The cluster then had the other copy's pushes and lacked its own, and a repository that it had made private was public.

**Cause.** A machine with no catalog's disk, or with one from before the copy, can only guess which history is wanted. Of the machines' recoveries, the one with the highest epoch was kept.

**Fix.** A seed says whether it is such a guess. A recovery that is no guess replaces one that is, and never the reverse. Among equals the longer is kept, as before.
With no disk from after the copies parted, nothing tells them apart. The command then says that two copies may have used the store, as it did.

**What stays open.** The same model then found that the copy to keep may have archived nothing, as when the store was down. A run with no disk then sees one history and is no guess, so the longer still wins.
`TestARecoveryKeepsADisksCopyThoughOnlyTheOtherReachedTheStore` shows that, and is marked as expected to fail. No fix was built, since it was found just before the release.
Any disk that contradicts the store could win. But by reading, one that had followed an old copy of etcd would then win over the true history. A seed would have to say which disks agree with it.

**Test.** `TestARecoveryKeepsTheCopyThatADiskFollowedInAnyOrderOfMachines`.

**Cost.** One field in a seed, which earlier releases ignore.
