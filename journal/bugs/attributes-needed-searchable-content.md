# A change of attributes needed searchable content

**How it showed.** Found by a tester who checked the promises. A push changed only a file's attributes, and named by `blob` the content at that path. It got 422 `missing_blobs`
just after the push that brought the content, 30 times of 30, and whenever the blob's shard was down. 688d9fc does the same.

**Cause.** The gateway took the stored tree's word for a blob only if the whole file was unchanged, attributes included. Otherwise a shard had to say that the blob was searchable.

**Fix.** A blob that is at its path is no longer missing for want of that answer. It is still looked up, so the push still waits while the store may lack it.
A sweep of the tree now tells the same blob from the same file, in the same 8 bytes for each. Both answers are checked against the tree before the push lands.

## Why the content is there

Such a push is a remove and an add of one blob, so both go to one shard. It lands only on the commit that it was compared with, and a repository's pushes are published in order.

| Case | On the shard |
|---|---|
| The remove ends the blob's last location | That is live until the entry that publishes the push, which also adds the new one. Staging pins the blob meanwhile |
| The earlier push is pending | The add waits, unclassified, and whichever is staged last classifies it. Both are staged before the second is applied |
| The earlier push itself named the blob by id | It holds the snapshot horizon until it is published, and from then on has a location |
| A later push removes the file | No push is passed over, so that comes after |
| A restart, or a rebuild from the store | Pending pushes are staged again, and bundles are kept until both checkpoints have them. A salvage keeps the old location, or else all content until the horizon reaches the trees that it read |
| The earlier push is given up | The repository is damaged by that loss, and heals when that bundle is back, with the new attributes |
| This push is given up | The old location keeps the content, and a refill makes the push again |
| Visibility or stars change | No file is added. A shard copies its live locations with another word, and reads no content |

So the content is as certain as that of a file which the push leaves alone. A token that can only push is still refused, whatever is stored.

## In a damaged repository

There the tree may name content that is lost, and only a shard can say which. At first the blob had to be searchable, so a sound file got 422 while its shard was down.
But such a push makes no file less certain than it was, and the repository stays withheld until a full push or a refill has checked every blob. So now it gets 422 only if all shards have answered, no push is pending, and the blob is absent.
The cost is that a lost file isn't asked for while a shard is down.

**Tests.** `TestAttributesChangeByIDThoughNoShardHasTheContent` and the others in `attributes_test.go` of `internal/cluster/ingest`, `internal/index/shard` and `test/repair`.
`TestADamagedRepositorysSoundFileChangesItsAttributesByIDWithNoShardUp` has the damaged case.

**Cost.** If the earlier push turns out to be lost, the client has no longer been made to send that file twice. Fingerprints collide more often, and the push then gets 503 and can be sent again:
at 2 million files, about one push in 2 million for each distinct set of attributes in the tree. A shard that hangs still delays the push by its lookup, 3 seconds at most for each 16,384 blobs.
