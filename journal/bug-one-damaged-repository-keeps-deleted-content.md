# One damaged repository keeps deleted content in the store

This bug is still open. No fix was built, since each that was weighed would lose data or leave the case below.

**Found by** reading [the fix that keeps given-up bundles for every refill](bug-a-fork-never-healed-after-an-outage-of-bundles.md), of which it is the cost.

**How it shows.** A bundle is given up, and its repository is then deleted. The bundle stays in the store for as long as any other repository is damaged, and not four hours.

**Cause.** A damaged repository may have named that bundle's content by id. Only the bundle says which content it has, and it is kept because it can't be read.

| Weighed | Why not |
|---|---|
| Keep it only for the repositories that replicas name | That was the first design, and it lost an acknowledged push |
| Release it if every damaged repository's last push is older | It leaves those that the same outage damaged, which is the usual case. The fold would go through all damaged repositories whenever one is forgotten |
| A gateway releases one that it has read whole, and that no repository needs | It leaves those that are partly bad. And a push's loss shows only when a shard applies it, so "none needs it" can be wrong |

An acknowledged push outranks the time in which deleted content goes. The alert for damaged repositories fires for as long as this lasts.

**Test.** `TestADeletedRepositorysBundleLeavesThoughAnotherRepositoryStaysDamaged`, which is expected to fail.
