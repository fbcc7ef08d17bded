# A process on another store lost pushes, and gave up whole data

**How it showed.** After a restore into a new store, a gateway that ran on acknowledged pushes into the old one, and they went with the shards' caches. Shard processes that ran on called their shards lost within 15 s, and every restored repository was marked damaged. A mistyped bucket did the same. Found by the review of 688d9fc.

**Cause.** Every process proved that its log was the cluster's, and none that its store was. The probe before a verdict of loss showed only that some store worked.

**Fix.** The log names a marker in the store: see [store-has-an-identity](../store-has-an-identity.md).

**Test.** `otherstore_linux_test.go` in `test/recovery`, and `marker_test.go` in the catalog.

**Cost.** A gateway reads one small object every 10 s, on the path of a push. A push that is in flight over a change of leader takes one more entry. A start on an empty store needs `spur adopt-store`. Log format 4.

It was timed against 688d9fc with other fixes, in [the row for d2a30ab](../cost-of-the-fixes.md).
