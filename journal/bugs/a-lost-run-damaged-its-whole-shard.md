# A lost run of locations damaged its whole shard

**How it showed.** Found by the review of 688d9fc. One bit was flipped in a backup's run of 612 bytes, which held one file. After the restore, 31 of 31 repositories were damaged, though every tree and segment was good.

**Cause.** A shard can't tell whose locations a lost run held, so it gave up all.

**Fix.** The salvage reads the trees, and puts the locations back. See [the decision](../locations-from-trees.md).

**Test.** `TestLostLocationsAreRebuiltFromTreesThatHaveMovedOn`, `TestLostLocationsCostOnlyTheRepositoriesThatHaveLostMore` and `TestLocationsFromLaterTreesAgreeWithTheModelOnceTheLogIsReplayed`.

**Cost.** The shard is missing while it reads every tree that may have files on it. That wasn't measured at full size, where it is millions of trees.
