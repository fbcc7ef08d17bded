# With one of Garage's hosts down, a backup failed when an object was collected under it

**How it showed.** A backup under pushes exited with `connection refused`, though the store was up. Found by a tester of operations.

**Cause.** An object counts as absent only if every host says so, and a backup took any other failure for fatal.

**Fix.** An object that is [unread](unread-object-blocks-repair.md) in a store that gives others makes the backup move on to a later state, as an absent one does. A first attempt took the archive's end as it had been listed for the sign that the store works. On the real Garage that had been collected too, so the archive is listed anew.

**Test.** `TestABackupThatTheCollectorOvertakesMovesOn`, with either answer.

**Cost.** None.
