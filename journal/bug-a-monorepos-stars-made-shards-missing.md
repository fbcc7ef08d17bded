# A monorepo's stars made shards missing

**How it showed.** On four shards and four cores, a repository of 5 million files went from 99 to 100 stars. Shards were missing for every caller for 8 to 14 s. The review of 688d9fc found it.

**Cause.** A change of settings rewrites each of the repository's locations in one step, on both twins at once. After 4 s the leader took them for stuck, and moved the visible epoch on without them.

**Fix.** A replica reports that it is at work on an entry, and the visible epoch then waits for its shard for up to 30 s. A replica that waits for a disk or a push doesn't say so.

Two better cures were weighed and not built. Staging the rewrite like a push needs a change of settings to be published later than it is logged, which a removal of readers must not be.
Looking the settings up until the rewrite is done would touch each index that is keyed by readers, owner or rank.

**Test.** `TestTheVisibleEpochWaitsForReplicasThatRewriteARepository`.

**Cost.** During the rewrite no push becomes searchable, and other changes of settings, removals included, wait for their answers. After 15 s they get 503, though they land.
A rewrite of over 30 s still makes shards missing.
