# A recovery kept a copy's writes, or lost a returning host's

**Found by** a model that followed the operator's procedures with slips.

**How it showed.** A copy of `--data` was tried once. `--keep localhost` on the original then kept the copy's writes, in silence. And on an existing etcd, a host that was given up booted, began the new generation alone, and set aside the only disk that had a revocation.

**Cause.** A disk that the store only continues makes one history, and that took the disk's name. Any catalog could start from a seed.

**Fix.** `--keep` is refused if the only history goes past that host's disks under another leader. A seed names the catalogs that were given up, and one whose disk has later entries leaves the start to others.

**Tests.** `TestKeepIsRefusedForADiskThatACopyOfTheClusterHasOnlyContinued` and `TestAHostThatWasGivenUpDoesNotStartTheClusterWithItsLaterWrites`.

**Cost.** None.
