# A restore that overlapped a backup lost repositories

**How it showed.** While a restore copied from a backup, the scheduled run refreshed and pruned that backup. The restore exited with 0, called the backup damaged, and 28 of 30 repositories were withheld. Found by a tester of operations.

**Cause.** A restore went past whatever its source lacked, and never moved on to a later state.

**Fix.** When something is newly lacking, it lists the source again, and moves on if that has a later backup.

**Test.** `TestARestoreThatABackupOvertakesMovesOn`.

**Cost.** None that was measured.
