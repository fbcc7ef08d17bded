# Changes of a large repository's readers filled the disks for good

**How it showed.** A model that tested a shard's storage at its limits changed the readers of 200,000 files ten times, on disks that were a sixth full. They filled to 98%, and every owner's pushes were refused until the repository was deleted. A push token did the same with new dates.

**Cause.** A refiling writes each location again, and nothing asked whether that fits. The dead rows then took the room that their own merge needed. A line with only a date was free, though it adds a row.

**Fix.** [The standing reserve](../one-account-of-room.md) holds a second row for each location, so a first refiling always fits. The leader postpones one that doesn't, with the mechanism that format 6 had for memory. The change itself holds at once, so no removal waits. Dates are priced as rows.

**Cost.** A full shard's disk keeps about a ninth more free. Without room, new readers wait for `--snapshot-age` and 45 s, and the snapshot horizon stands still meanwhile.

**Tests.** `TestChangesOfReadersWaitForRoomAndRemovalsDoNot`, `TestRefilingsTakeTheirReserveAndAPartOfTheRoomAndThenWait`, `TestAQuotaCountsARowForEachFileAndEachNewDate`.
