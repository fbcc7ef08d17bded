# One owner's deletions used up the room that it had left to others

**How it showed.** An owner filled its part of `--table-mib`, and then deleted its files. Every other owner's push got 413. A model that checked a record of requests found it.

**Cause.** A deletion is always taken, and its tombstones take two fifths as much as the files until a merge drops both.

**Fix.** Tombstones count only against large owners. The most that the tables can hold is as it was, since each tombstone ends a row that was paid for. Paying for it with the file would have cost every cluster over a quarter of its room.

**Test.** `TestAnOwnersDeletionsLeaveRoomForTheFilesOfOthers`.

**Cost.** A second split on one process sees that much more room too.

## Public copies

**How it showed.** After one owner had deleted 43,000 public copies, 6 of 6 pushes of another got 413.

**Cause.** Copies shared their price only while they were public, lest a later guess at deleted text be cheaper. So deleting them raised their price. And all tombstones counted against every large owner.

**Fix.** Copies share a price if they were public at the same time, since anyone could compare them then. A later guess shares with nothing that has gone. A tombstone counts against the owner of the row that it ends. All 6 pushes are now taken.

**Test.** `TestDeletingPublicCopiesTakesNoRoomButForTombstones`, `TestRefiledRowsAndTombstonesArePassingRowsOfTheirOwner`. `TestTablesGrowAlikeWhetherOrNotAGuessIsStored` still holds.

**Cost.** A process that is over half full looks up the earlier row of each new one, once.
