# A bundle that the store fails to give keeps its shards missing

**How it showed.** Found by the review of 688d9fc. A push was acknowledged while its shards were down, and the store then answered 500 for its bundle alone. All four shards stayed missing for every repository. Neither a full push nor deleting the repository ended that.

**Cause.** A 5xx is no verdict, so the push is never given up. It had been published, so the deletion came behind it in each replica's queue.

**Fix.** Only in part: **this is still open.** A replica now reports such a push as unreadable once its access table says that the repository is deleted.

Giving the push up after a time would free the shards, but a store with some hosts down looks the same, and damage is final: shards skip the push, later pushes lose their content, and the bundle is collected.
It is safe only once the catalog keeps those bundles, and [the refill](bug-a-returning-replica-healed-nothing.md) reads them. Backups and the scrub would then have to pass an object that is kept and can't be read.
Content that the skipped push named by id in another repository would need keeping too. That was not built.

**Test.** `TestDeletingItsRepositoryGivesUpABundleThatCannotBeRead`. `TestABundleThatCannotBeReadKeepsNoShardMissing` is marked as a known bug.

**Cost.** None.
