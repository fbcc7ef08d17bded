# Searchable content can't be named by id just after a loss

This bug is still open. No fix was built.

**Found by** reading [the fix for content that was in no store](bug-refilled-content-was-in-no-store.md), of which it is the cost.

**How it shows.** From the loss of a bundle or the publication of a refill until a shard has taken two checkpoints, a push that names any of that shard's content by `blob` gets 422 `missing_blobs`, as it does while the shard is down.

**Cause.** Some of that content may be only on a replica's disk, and a push that is acknowledged must be in the store. A replica doesn't know which came with the lost bundle.

| Weighed | Why not |
|---|---|
| Accept the push | That lost acknowledged pushes |
| Hold it until the checkpoints are done, or answer 503 | A large shard takes minutes, and the push would hold its memory in the gateway meanwhile. After 422 a client can go on at once, and Spur's own do |
| Offer what has a location older than both checkpoints | It leaves all that was pushed since. And a damaged repository's location doesn't show that the replica which uploaded had its content |
| The gateway reads the content from the replica, and stores it | A segment keeps no binary file's bytes, nor those that it replaced in decoding |

**Test.** `TestSearchableContentCanBeNamedByIDJustAfterAnotherBundleIsLost`, which is expected to fail.
