# Searchable content couldn't be named by id just after a loss

**Found by** reading [the fix for content that was in no store](refilled-content-was-in-no-store.md), of which it was the cost.

**How it showed.** From the loss of a bundle or the publication of a refill until a shard had taken two checkpoints, a push that named any of that shard's content by `blob` got 422 `missing_blobs`.

**Cause.** Some of that content may be only on a replica's disk, and a push that is acknowledged must be in the store. A replica doesn't know which came with the lost bundle, so it said that it had none.

**Fix.** It now says that it has the content, and that the store may not. The push waits for the checkpoints, as a large one waits for shards that are behind, and likewise gets 429 after 30 seconds. So the repair costs it time, and no wrong answer.
`blobs/missing` still lists that content, so a client that asks first, as Spur's own do, sends it and doesn't wait.

| Also weighed | Why not |
|---|---|
| Accept the push at once | That lost acknowledged pushes |
| Offer what has a location older than both checkpoints | It leaves all that was pushed since. And a damaged repository's location doesn't show that the replica which uploaded had its content |
| The gateway reads the content from the replica, and stores it | A segment keeps no binary file's bytes, nor those that it replaced in decoding |

**Tests.** `TestSearchableContentCanBeNamedByIDJustAfterAnotherBundleIsLost`, `TestAPushWaitsUntilTheStoreHasWhatItNames` and `TestContentThatTheStoreMayLackIsAskedFor`.

**Cost.** Such a push takes seconds, and holds its memory in the gateway meanwhile. If a large shard's checkpoints take minutes, it gets 429 for that long, where 422 had it send the content at once.
