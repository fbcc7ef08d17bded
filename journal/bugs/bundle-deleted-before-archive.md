# A bundle that the archived state needed was deleted

**Found by** the review of 688d9fc.

**How it showed.** The catalog's leader couldn't write to the store for longer than `--object-age`, while shards could. The bundle of a push that had been acknowledged and archived before was deleted, so a recovery from the store would have lost that push.

**Cause.** Bundles were released by the shards' floors, which checkpoints move as soon as they are logged. Only the snapshot horizon waits for the archive.

**Fix.** From log format 4 on, a bundle is released by a chore at the snapshot horizon, as every other object is.

**Tests.** `TestABundleOutlivesCheckpointsThatTheArchiveLacks`.

**Cost.** The store keeps each bundle for `--snapshot-age` longer.
