# `spur backup --verify` forgot a bad file that it couldn't replace

**How it showed.** A segment that only a shard's newest checkpoint had was bad in the backup and in the store. The run logged a warning and exited with 0. Two checkpoints later, a plain run
trusted the file by its name, and removed the older checkpoint and the bundles. The restore lost a repository. Found by a tester of operations; 688d9fc has it too.

**Cause.** One whole checkpoint of a shard was enough, and a run that succeeded deleted all notes of what was bad.

**Fix.** A bad file of either checkpoint that can't be replaced fails the run, which tells the cluster, as the manual said. And a run that succeeds keeps its note of whatever else is bad, such as a file of the
catalog's own checkpoint, until that is replaced or can be collected.

**Test.** `TestABackupFailsWhileOneOfAShardsCheckpointsHasABadFile`, `TestABackupRemembersABadObjectThatItDoesWithout`.

**Cost.** With a file that is bad in both places, backups fail until the cluster has taken new checkpoints, though one of the old ones would have done.
