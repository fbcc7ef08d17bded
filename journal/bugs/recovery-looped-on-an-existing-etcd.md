# A recovery on an existing etcd asked for another

**Found by** a model that tested the operator's tools.

**How it showed.** With `spur machine --etcd`, each `spur recover` succeeded, and each catalog then said to run it again. Nothing was lost.

**Cause.** A recovery needs an empty etcd, and sets only Spur's own members aside. The manual told of that step only for those with their own supervisor.

**Fix.** The command and the manual's steps say to delete the keys. Spur doesn't do that itself, since they can't be set aside as a folder is. The catalogs' refusal is unchanged.

**Test.** `TestRecoverSaysToEmptyAnExistingEtcd`.

**Cost.** None.
