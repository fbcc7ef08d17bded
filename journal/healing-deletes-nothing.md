# A shard with a damaged repository deletes nothing

## The problem

A review of d26cf91 lost acknowledged files in three ways, though no byte of them had been destroyed.

| What was lost or absent | What Spur then deleted |
|---|---|
| A shard's disks, and one segment with a vendored file | The salvage dropped every location of the two repositories that had that file. The next sweep took their other files, so pushing one of them didn't heal the other |
| A bundle for a while, and meanwhile the shard's disks and a run of locations | The rebuild from trees passed over the damaged repository, and the sweep took its older files |
| A shard's disks, while the store called a segment absent for 15 s | The salvaged checkpoint replaced the old ones. Nothing looked for the segment again, and the collector deleted it |

Reading the salvage for this fix showed a fourth. With both manifests gone, a shard began empty at the log's head, so the good bundles since its checkpoints were released unread.

The cause was the same each time. A merge keeps a blob only if it has a location, and each way of losing locations had its own patch: staging a given-up push's files from its tree,
a stored list of repositories for when the tree failed too, a stored epoch for forks, a copy of what had only been staged, and a trim of that copy by the trees. A path without a patch deleted.

## Options

| Option | Verdict |
|---|---|
| Set the stored list in both paths of the salvage | About six lines, and it ends the first two. It is a sixth patch, and the default is still to delete |
| Put a flag for each shard in the log's updates | Exact, but a replica replays steps from before the loss was logged, so it would still need a mark of its own, in the manifest |
| Stop all deleting while any repository is damaged | The simplest. One abandoned repository would keep deleted secrets on all 2,000 shards |
| **Hold everything from the start, until the catalog says that this shard isn't healing** | Chosen. Nothing is stored, so no path can forget it, and a catalog that can't be reached means keeping |

For the store:

| Option | Verdict |
|---|---|
| Keep every checkpoint of a healing shard | It grows with each merge, for as long as nobody heals the repository |
| Keep those that a salvage replaces | It misses a replica that falls back to the older checkpoint, finds a bundle lost, and then rotates out the newer one, whose absent segment had that content |
| **Keep the segments of any checkpoint that the uploader didn't make, unless it has them too** | Chosen. Its own checkpoints have nothing that it lacks, since it deletes nothing. So the list grows only with restores and restarts |

A kept segment that can be read goes into the replica's `.rescued` folder, where refills already looked. Gateways didn't change.

## What it replaced

Staging from trees, both stored marks, the copy of staged content, and the trimming of `.rescued` folders are gone. The trim had [already lost a good copy once](bugs/one-damaged-repository-keeps-deleted-content.md).

## Tests

`TestNoHistoryOfLostDisksAndAbsentObjectsLosesAFile` plays seeded histories on real processes. Each has three outages, which hide a random share of the bundles, checkpoint parts and trees, and replace most disks.
Between them, pushes delete files and copy others by id, and the log's floor passes. In the end every object returns. Every file must then be found, and the shards must hold only live blobs again.

    go test -tags stress ./test/repair -run NoHistory -histories 16 -parallel 16

`TestACheckpointThatWasAbsentDuringARestore…` and `TestADamagedRepositorysGoodFilesOutlive…` fail on d26cf91, and so do all of the first four seeds. One older test waited for a bad segment to be collected while its repositories were damaged, which was the third bug. It now removes that segment itself.

## Cost, and what is left

Deleted content stays on a damaged repository's shards until it is healed or deleted. A monorepo is on all of them, so `SpurReposDamaged` is also the alert for that. The hold [has since been narrowed](bugs/damage-keeps-all-deleted-content.md).

After the loss of both manifests, a shard doesn't know which pushes were pending at its older checkpoint. One that neither checkpoint had staged is not read again, and its repository needs a full push.
