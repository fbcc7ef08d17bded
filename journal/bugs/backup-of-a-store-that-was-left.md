# A backup of a store that the cluster has left succeeds, with old data

**How it showed.** The store was moved as the manual says, and the scheduled `spur backup --store OLD` was left as it was. It exited with 0, and its restore lacked every later write. Found by a tester of operations,
who also saw that a restored cluster had no `last_backup`, so `SpurBackupStale` couldn't fire just when the job is likeliest to be wrong.

**Cause.** An archive that ends closed proves that no later write was answered on that store. The receipts that the alert goes by were in the store that was lost.

**Fixed.** A restore leaves a receipt. The alert looks back 14 days, which covers an adopted store, whose cluster has nothing else to go by. The manual's steps for a move name the backup, and the removal of the old store.

**Still open: the run exits with 0.** Take two clusters that have stopped cleanly. One stays stopped, and the other is started on a copy of its store. The old stores have the same bytes, and so do the destinations, until a run
from the new store. Those are all that a backup reads, and it must succeed for the first.

| Way out | Why not |
|---|---|
| The cluster marks the old store when it moves | It is never told where that is, and may have no keys for it or no route |
| Fail if the archive has been closed for long | It goes by a clock, is still wrong until then, and fails the backups of a cluster that is only stopped |
| Ask the cluster | A backup needs only the store, and a cluster that doesn't answer may be stopped or just out of reach |
| A command that retires a store | Whoever forgets the backup forgets that too. Removing the old store does the same |

Once one run from the new store has reached a destination, runs from the old one are refused there.

**Test.** `TestTheStatusTellsOfAStaleBackup`, and a case in `deploy/alerts_test.yml`. `TestABackupOfAStoreThatTheClusterHasLeftFails` is marked as expected to fail.

**Cost.** A cluster that takes another's place under the same Prometheus has the alert until its first backup, for at most 14 days.
