# The order of results spelt out revoked paths

**Found by** a model that tested a shard's engine.

**How it showed.** A former reader searched at a snapshot from before their removal. A public file moved first if a private copy's path fitted the query, so about 550 searches gave a whole path.

**Cause.** A file ranked by all that the caller could read at the snapshot, so that a change of access moves nothing between pages. A new query at an old snapshot got those rights too.

**Fix.** A location counts only if the caller could also read it at the search's first page. The cursor carries that epoch, signed together with the query. A cursor without a good signature is ranked by the rights of now.

That made a cursor of fed33ff0 repeat files once the upgrade was finished, as another model found. So cursors of snapshots from before the finish keep the old rule, and the leak ends when those expire.

**Tests.** `TestOnlyACursorFromBeforeTheUpgradeNeedsNoSignature`, `TestOrderAfterARemoval`, and the shard's random histories.

**Cost.** A signature in each cursor, and at old snapshots one more lookup for each location. Twins must rank alike, so it waits for `spur upgrade finish`. A right that returns in the middle of a search no longer adds to its later pages.
