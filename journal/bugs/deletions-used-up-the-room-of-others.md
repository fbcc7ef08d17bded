# One owner's deletions used up the room that it had left to others

**How it showed.** An owner filled its part of `--table-mib`, and then deleted its files. Every other owner's push got 413. A model that checked a record of requests found it.

**Cause.** A deletion is always taken, and its tombstones take two fifths as much as the files until a merge drops both.

**Fix.** Tombstones count only against large owners. The most that the tables can hold is as it was, since each tombstone ends a row that was paid for. Paying for it with the file would have cost every cluster over a quarter of its room.

**Test.** `TestAnOwnersDeletionsLeaveRoomForTheFilesOfOthers`.

**Cost.** A second split on one process sees that much more room too.

**Still open.** Public copies share their price only while they are public. Deleting very many of them can still take others' room, as [changes of settings](the-room-for-files-was-given-twice.md) can: after 43,000 were deleted, 6 of 6 pushes got 413. `TestDeletingPublicCopiesTakesNoRoomButForTombstones` is marked. Their true price would confirm a guess at deleted text. Forgiving all of it would let one owner after another fill the memory with large files that it then deletes. Neither was built.
