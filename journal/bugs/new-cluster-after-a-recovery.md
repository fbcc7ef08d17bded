# A recovered cluster was replaced by a new, empty one

**How it showed.** After `spur recover` on three machines, the folder store wasn't mounted at the next start. A catalog made a store in the mount point and began a new cluster, which called its empty answers complete. It went on once the real store was mounted. Found by a tester of operations.

**Cause.** A recovery leaves etcd empty on purpose, and an empty etcd beside an empty store is how a cluster begins.

**Fix.** `spur recover` leaves a file in `--data`, and `spur up` and `spur machine` then start catalogs with `--existing-cluster`. Such a catalog waits for the seed. No catalog takes a store whose archive is only another cluster's.

**Test.** `TestARecoveredMachineBeginsNoNewClusterWhileItsStoreIsNotMounted`, `TestANewClusterDoesNotTakeAnotherClustersStore`.

**Cost.** With your own supervisor, the flag is yours to give.
