# Catalogs took another cluster's log from their next etcd

**Found by** a model that followed the manual. A trial cluster had once moved to that etcd. Catalogs that started before their own etcd had a quorum set their disks aside, and stayed down.

**Cause.** When the old etcd said nothing, any log that had moved to the next one passed for theirs.

**Fix.** It must be of the cluster whose archive is in their store, with no recovery between the two.
That first went by epochs alone, and another tester showed that two restores of one backup have nearly the same. Now their histories are compared too.

**Test.** `TestAnotherLogInTheNextEtcdIsNotTakenForThisOne`, `TestOnlyTheStoresOwnLogIsRecognizedInTheNextEtcd`, `TestTwoRestoresOfOneBackupDoNotTakeEachOthersLog`.

**Cost.** A catalog that missed the move, and can't reach the old etcd, needs the store to find the log.
