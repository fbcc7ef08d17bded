# Catalogs took another cluster's log from their next etcd

**Found by** a model that followed the manual. A trial cluster had once moved to that etcd. Catalogs that started before their own etcd had a quorum set their disks aside, and stayed down.

**Cause.** When the old etcd said nothing, any log that had moved to the next one passed for theirs.

**Fix.** It must be of the cluster whose archive is in their store, with no recovery between the two.

**Test.** `TestAnotherLogInTheNextEtcdIsNotTakenForThisOne`, `TestOnlyTheStoresOwnLogIsRecognizedInTheNextEtcd`.

**Cost.** A catalog that missed the move, and can't reach the old etcd, needs the store to find the log.
