# After a stop for a rollback, the newer copies were refused too

**How it showed.** The operator put the newer etcd and store back, as the message asked. The catalog refused again, and `spur recover --accept-loss` then brought back 3 of 13 repositories. Found by a tester of the store's fixes.

**Cause.** The finding lay on the catalog's disk, which was believed before it was compared with etcd. A recovery preferred that disk to a store that didn't continue it.

**Fix.** Such a disk is set aside unless etcd has its last entry. A recovery passes over it if the store has entries that it lacks.

**Test.** `TestNewerCopiesThatArePutBackAfterARollbackLoseNothing`.

**Cost.** None.
