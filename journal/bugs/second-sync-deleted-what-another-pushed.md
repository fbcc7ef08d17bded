# A second sync deleted what a live one had pushed

**Found by** a model that tested the earlier fixes.

**How it showed.** One sync mirrored a host as its admin, and another one organisation with a weaker token. A repository turned private, and the second deleted it.

**Cause.** Since [the fix for a sync's new URL](a-new-url-stopped-deletions.md), the last sync to check a repository could delete it.

**Fix.** The sync that pushed it must have ended: it is retired or silent, or it had the same data folder and isn't running. Two that take turns in one data folder look like one whose URL has changed. [A later fix](syncs-that-take-turns-deleted.md) replaced this rule.

**Tests.** `TestASecondSyncDeletesNothingThatALiveOnePushed`.

**Cost.** A listing of the syncs for each such deletion. After both a new URL and a new data folder, deletions wait until the old sync is stale or retired.
