# An old copy of etcd blamed the store, and never named `spur recover`

**How it showed.** With a copy of etcd older than `--object-age` and no catalog's disk, the catalog logged for ever that its checkpoint was damaged. Found by a tester of operations.

**Cause.** It restored the old anchor's checkpoints, which had been collected, before anything compared the log with the store.

**Fix.** When no checkpoint can be had, it makes that comparison.

**Test.** `TestAnOldLogWhoseCheckpointsAreCollectedNamesTheRecovery`.

**Cost.** None.
