# Syncs that took turns deleted each other's repository

**Found by** the model that made [the first fix for two syncs](second-sync-deleted-what-another-pushed.md).

**How it showed.** Two runs of `spur sync --once` shared an organisation and `--data`. A repository turned private, and the one with the weaker token deleted it.
It did so with folders of their own too, if it happened to have pushed the last commit.

**Cause.** A free lock passed for a sync that had ended, and only the last pusher was considered.

**Fix.** Every live sync that pushed or covers the repository has a say, through the reports that it sends anyway. One that sees the repository takes over its checks. One that has made a pass since the loss, and hasn't, has lost it too.
A sync that had the same token, as a hash in the data folder shows, sees no more, so a changed URL still deletes at once.

A tester then showed two gaps. A sync whose fetch failed passed for one that had lost the repository, and a list of URLs had no say. Now a failure counts only if it says that the repository is missing, and every live list has a say on one that was public.

Having each sync report all that it misses was considered. But a weak token that never saw a private repository would then hold up its deletion for good.

**Tests.** `TestSyncsThatTakeTurnsInOneFolderDeleteNothingOfEachOthers`, whose second sync now has a token of its own, `TestASyncWhoseFetchFailsHasNotMissedARepository` and `TestOverlappingSyncsDeleteOnlyWhatBothHaveMissed`.

**Cost.** Where syncs overlap, a deletion takes a pass of each, and the first of them fails. A sync that is silent past its `--stale-after` still counts as ended.
