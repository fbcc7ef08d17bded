# A recovery waited for ever for a refiling

The independent check found this and the next, by holding refilings open. No release had them.

**How it showed.** `spur recover` never ended, and filled its disk, if the log had a running refiling and a pending push of that repository. So a backup from that moment couldn't be restored.

**Cause.** A recovery publishes pushes until none is pending. The fold holds a push back while its repository is being refiled, and only a leader ended refilings.

**Fix.** Each of a recovery's entries ends them all, also one that the entry itself begins. **Test:** `TestARecoveryEndsTheRefilingsThatItsPushesWaitFor`. **Cost:** shards refile that repository unrehearsed, before they first serve.

## `spur verify` reported false mismatches

While a huge repository's deletion awaited its refiling, `spur verify` found files of no repository. It asks for a snapshot from before any refiling, as does a shard that rebuilds its locations.
But the catalog's client copied each request field by field, and left that one out. It now copies the whole. **Test:** `TestBeginPassesOnAWishForASnapshotBeforeRefilings`.
