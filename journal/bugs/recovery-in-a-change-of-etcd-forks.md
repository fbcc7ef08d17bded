# A recovery in the middle of a change of etcd forked the cluster

**Found by** a model that followed the manual. One machine had only the new etcd, and two had both. After the recovery there were two leaders, and a repository that was deleted through one gateway was still searched through the others.

**Cause.** A recovery empties both etcds. Each catalog started the log from the seed in the one that it called current.

**Fix.** A catalog that has a next etcd starts no recovery, and says what to do. To take the next one would only move the fork to the change's first step, where some machines have only the old.

**Test.** `TestACatalogWithANextEtcdStartsNoRecovery`.

**Cost.** Such a recovery needs the machines' settings changed first. Machines that are each given a different single etcd can still fork.
