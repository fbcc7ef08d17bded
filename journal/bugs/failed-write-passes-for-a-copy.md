# A name that a failed write had left passed for a copy in a backup

**How it showed.** The review of 688d9fc saw it by reading: Garage may list an object that it can't give, if a failed write's abort missed a host. It didn't show there in 14 tries, so the test uses a store that is made to do it.

**Cause.** A backup takes a listed name as copied.

**Fix.** A run notes each write that failed, as it notes a bad copy, and the next run reads that object. If the run is killed, or the destination takes no note either, only `--verify` finds such a name.
Reading all that an unfinished run has left would cover that too, but a large first backup that is cut short each night might then never end.

**Test.** `TestANameThatAFailedWriteLeftInABackupIsNoCopy`.

**Cost.** A few reads after a failed run.
