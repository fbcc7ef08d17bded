# A late object of the old log stopped backups and deletes

**How it showed.** A crash cut off the last write to the archive. `spur recover` didn't list it, and it appeared afterwards, as on Garage it may. The recovered cluster took it for another live cluster's, so backups failed and nothing was deleted, until a second recovery. Found by the review of 688d9fc.

**Cause.** A recovery ends each writer at its last listed object, and any object past that counted as a second history.

**Fix.** An unknown object from before the latest generation is only late. Backups and recoveries pass over it. It might be of an old cluster that still runs, so deletes pause until no more have come for `--object-age`, and it is then deleted. A margin on the writer's end was refused: a write with no answer can land at any time, so no size is safe.

**Test.** `TestAnObjectThatARecoveryDidNotSeeOnlyPausesDeletes`.

**Cost.** Deletes pause once for `--object-age`, counted anew after a restart.
