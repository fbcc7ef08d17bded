# A snapshot that was swapped in during a stop ended closed

**Found by** a tester of the last mends.

**How it showed.** The store was swapped for a snapshot from before the last push while the cluster was stopping. In 6 of 37 runs, `spur recover` then said that no answered write was missing, though the snapshot lacked that push's bundle. The push was still searchable, probably from the shard's disk.

**Cause.** The leader stores the archive's closing object first, and checks the store afterwards. When that check failed, the object stayed.

**Fix.** A closing object is deleted if the check after it fails.

**What remains.** Real processes ran on an S3 server that put a snapshot in the store's place at the first closing `PUT`. The snapshot lacked the last push's bundle.

| After that `PUT` | Closing objects left | `spur recover` |
|---|---|---|
| Nothing else goes wrong | 0 | Asks for `--accept-loss` |
| Reads hang until the close's time has run out | 1 | `No answered write is missing` |
| The catalog is killed | 1 | The same |
| Its answer is a second late, so that a second endpoint is asked too | 1 | The same |

No fix was built. More time for the deletion would mend only the second row, and would cost a real store that is slow its clean stop.
Only the recovery can mend all three, by asking that some other object of the archive reaches the last push. But a real store fails that too, if the stop cut a push's entry short just after an object was stored, and `--accept-loss` ends every token.

**Tests.** `TestASnapshotThatTakesTheStoresPlaceDuringAStopDoesNotEndClosed`. The rest is a known issue: `…AndFallsSilentDoesNotEndClosed` is expected to fail.

**Cost.** If that check fails for another reason, a later recovery may ask for `--accept-loss`.
