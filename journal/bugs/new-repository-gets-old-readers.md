# A new repository at an old URL got the old one's readers

**Found by** the review of 688d9fc.

**How it showed.** A mirrored repository was deleted, and an unrelated one was made at its URL. Sync took that for a force-push.

**Cause.** The same place was taken for the same repository.

**Fix.** Where anyone would gain, the source must hold the indexed commit or share history with it. `spur push` checks the first. See [the design](../sync-compares.md) for the proofs that were weighed.

**Tests.** `TestAnotherRepositoryAtAnOldPathGetsNoReaders`, `TestAnOrdinaryForcePushIsFollowed`, `TestANewRepositoryInAnOldFolderGetsNoReaders`.

**Cost.** A clone keeps ten commits, and not one. A jump of more costs a second fetch, which is of whole files where the host has no filters. A history that is rewritten and pruned at once needs `--repo`. A fork at its original's URL still passes, and so does any shallow clone under `spur push`.
