# `spur recover` called nothing missing beside a later disk

**How it showed.** An old, cleanly stopped copy of the store was put back beside the disk of a catalog that had been recovered once and had run on. The command asked nothing, and a revoked token worked again. Found by the review of 688d9fc.

**Cause.** Disks of any history but the store's were dropped, later ones too, and the store's clean stop was then trusted.

**Fix.** A disk is a possible loss unless the recovered history has its last entry, or a recovery has since accepted a loss. The seed records that, so a run on the next machine can't undo it.

**Test.** `TestAnOldStoreProvesNothingBesideADiskOfALaterGeneration`.

**Cost.** A recovery may ask for `--accept-loss` beside a stale disk that holds no answered write.
