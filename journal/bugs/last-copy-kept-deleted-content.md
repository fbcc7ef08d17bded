# A segment with a last copy kept other repositories' deleted content

**Found by** a model that read [the fix for lasting damage](damage-keeps-all-deleted-content.md).

**How it showed.** A segment was absent at a restore, and came back. It had the only copy of some files of a repository that stayed damaged. So it was kept whole, on the disk and in the store, with a deleted repository's secret.

**Fix.** The replica copies the needed blobs into its own segments, which its checkpoints then have. The old segment goes by the rule that there was: once each needed blob has been read back from the replica's saved files.
[The trim that lost a copy](one-damaged-repository-keeps-deleted-content.md) wrote another donor, which no checkpoint had.

**Test.** `TestDeletedContentLeavesASegmentThatHasADamagedRepositorysLastCopy`. It then wipes the disk, and heals the repository from the store.

**Cost.** Those blobs are indexed once more.

## What stays open

An object that can't be read may or may not have a last copy, and nothing else can tell: its list of blobs is inside it. To delete it risks an acknowledged push, which [an attempt did lose](one-damaged-repository-keeps-deleted-content.md).
A list in the log would put every blob's id into etcd, 40 MB for a large force-push. And an object that has both kinds of content can't be divided without being read.

A bundle that can be read again could be divided. That wasn't built: it needs a new command of the log, from a gateway that has read every damaged repository's tree. `TestADeletedRepositorysUnreadBundleLeavesThoughAnotherStaysDamaged` is marked for it.
