# A monorepo's stars make shards missing

This bug is still open.

**How it showed.** On four shards and four cores, a repository of 5 million files went from 99 to 100 stars. Shards were missing for every caller for 8 to 14 s, and answers said so. The review of 688d9fc found it.

**Cause.** A change of settings rewrites each of the repository's locations in one step, on both twins at once. After 4 s the leader takes them for stuck, and moves the visible epoch on without them.

**A fix that failed.** A replica reported that it was at work on an entry, and the visible epoch waited for it for up to 30 s. In the same case, all 210 searches were then whole.
But meanwhile no push became searchable and no removal of a reader took hold, and the change of stars itself got 503 after 15 s. That broke two promises to keep one, so it was undone.
Ending the wait as soon as a push or another change is pending would help only a cluster that is idle.

**What would fix it.** The step must be short. A shard could look the new settings up until a rewrite in the background is done, which touches each index that is keyed by readers, owner or rank.
Staging the rewrite like a push would publish a change later than it is logged, which a removal must not be.

**Test.** `TestAChangeOfSettingsIsAShortStepHoweverLargeItsRepository`, which is expected to fail.
