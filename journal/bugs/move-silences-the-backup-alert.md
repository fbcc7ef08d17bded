# After a move, nothing showed that backups had stopped

**How it showed.** A model that tested backups and recovery found it. The moved cluster counted as never backed up.

**Cause.** The last backup's receipt stayed in the old store.

**Fix.** The move copies it, and the steps name scheduled backups.

**Test.** `TestAMoveKeepsTheTimeOfTheLastBackup`.

**Cost.** None.
