# A cursor repeated files after a salvage

**How it showed.** It was noticed in the code while [an earlier fix](a-cursor-repeated-files-after-damage.md) was written. Ten files were in two repositories, and a first page had eight.
A shard then lost the segment with another file of the better repository. The second page, which had two files left to give, gave that shard's again.

**Cause.** A repository that is damaged after the first page still ranks the files that it shares, but a salvage drops its locations. A skipped push does likewise if it was published before the snapshot.
That can also leave a location that had been removed, and so move a file ahead of the cursor, which then passes over it.

**Fix.** A repository's damage records the first push that it lost, and no earlier one may be skipped until the log says so too. If that push was published after the snapshot, shards still have what the cursor needs.
Otherwise the cursor gets 410, but only if the caller could read that repository and the query doesn't rule it out.
So it does if the repository was damaged, healed and damaged again. A tester of operations found that this repeated files too, since the second damage hid when the first had come.

Keeping the locations of lost content would have kept the cursor, but a blob with a location is taken to have its content everywhere else, and a skipped push can't be put back.
Ending every cursor at any loss was simpler, and would have ended those that are still right.

**Test.** `TestACursorEndsOnceASalvageHasDroppedARepositoryThatRankedIt` and `TestACursorEndsOnlyIfARepositoryThatRankedItMayHaveChanged`.

**Cost.** Such a cursor ends before its five minutes. The checker lets that pass only in runs that may lose data.
