# A snapshot that was swapped in during a stop ended closed

**Found by** a tester of the last mends.

**How it showed.** The store was swapped for a snapshot from before the last push while the cluster was stopping. In 6 of 37 runs, `spur recover` then said that no answered write was missing, though the snapshot lacked that push's bundle. The push was still searchable, probably from the shard's disk.

**Cause.** The leader stores the archive's closing object first, and checks the store afterwards. When that check failed, the object stayed.

**Fix.** A closing object is deleted if the check after it fails. By reading, it still stays if the process is killed between the two, the close's time has run out, the store refuses the deletion, or a slow `PUT` has left a second copy.

**Tests.** `TestASnapshotThatTakesTheStoresPlaceDuringAStopDoesNotEndClosed`.

**Cost.** If that check fails for another reason, a later recovery may ask for `--accept-loss`.
