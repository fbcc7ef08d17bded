# One damaged repository kept all deleted content on its shards

**How it showed.** A model that tested the manual's caveats found it. Another repository's deleted secret was still on the disk and in the store after 150 seconds, where it usually goes in 21.

**Cause.** A healing shard [deleted nothing](../healing-deletes-nothing.md), for as long as the damage lasted.

**Fix.** Once the damage is older than the snapshot horizon, a replica reads every damaged repository's tree to its end, and holds only what those name. A start, a new loss or a push to a damaged repository holds everything again first. A rescued or kept segment goes only once each needed blob in it has been read back from the replica's saved files. Unlike [the trim that lost a copy](one-damaged-repository-keeps-deleted-content.md), this rewrites no donor: one with a last copy stays whole.

Bundles and segments that can't be read still stay, since nothing can say what they hold. So does what a process has set aside of a shard that has left it.

**Test.** `TestDeletedContentLeavesThoughAnotherRepositoryStaysDamaged`, `TestWhatADamagedRepositoryNeedsStaysWhileOtherContentLeaves`.

**Cost.** Each replica of a healing shard reads those trees once for each such change, for at most a twentieth of its time, and keeps their blobs' ids in memory.
