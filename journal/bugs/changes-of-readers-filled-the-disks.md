# Changes of a large repository's readers filled the disks for good

**How it showed.** A model that tested a shard's storage at its limits changed the readers of 200,000 files ten times, on disks that were a sixth full. They filled to 98%, and every owner's pushes were refused until the repository was deleted. A push token did the same with new dates.

**Cause.** A refiling writes each location again, and nothing asked whether that fits. The dead rows then took the room that their own merge needed. A line with only a date was free, though it adds a row.

**Fix.** [The standing reserve](../one-account-of-room.md) holds a second row for each location, so a first refiling always fits. From format 8, each entry says how many files there is room to refile, and the fold postpones what passes that, with the mechanism that format 6 had for memory. The change itself holds at once, so no removal waits. Dates are priced as rows.

**The first fix was wrong in three ways,** which another model and an older reproducer found within the hour. The leader guessed from a command whether it would refile, and so missed a push token's findings. A refiling of one file was postponed too, behind a huge one or after a moment of a full disk, and held the horizon back. And nothing resumed a refiling when room returned. So the fold decides now, small refilings never wait, and the leader resumes those that fit.

**Cost.** A full shard's disk keeps about a ninth more free. Without room, new readers wait for up to `--snapshot-age` and 45 s, and the snapshot horizon stands still meanwhile. Nothing is postponed until the upgrade is finished.

**Tests.** `TestAnEntrysChangesShareItsRoomAndResumeOnceThereIsMore`, `TestAFindingsRefilingWaitsForRoomAsAnyOtherDoes`, `TestASmallRefilingNeedsNoRoom`, `TestChangesOfReadersWaitForRoomAndRemovalsDoNot`, `TestRefilingsTakeTheirReserveAndAPartOfTheRoomAndThenWait`, `TestAQuotaCountsARowForEachFileAndEachNewDate`. The reproducer's two variants now let the quota refuse their pushes. One reached 600,000 files and 36% of the disks before its one change. In the other, 91 of 100 pushes of 20,000 dates were taken.
