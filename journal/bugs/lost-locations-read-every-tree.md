# Rebuilding a shard's locations read every tree

**Found by** reading [that fix](a-lost-run-damaged-its-whole-shard.md), before its release.

**How it showed.** A shard that had lost its locations read the trees of all repositories, and not only of those with files on it. If one of those couldn't be read, its repository was called damaged, though it had lost nothing on that shard.

**Cause.** A repository's set of shards was decoded as another kind of bitmap. That always failed, and a failure counted as "any shard".

**Fix.** It is decoded as the catalog does.

**Test.** `TestLostLocationsCostOnlyTheRepositoriesThatHaveLostMore`, for a tree with no file on that shard.

**Cost.** None.
