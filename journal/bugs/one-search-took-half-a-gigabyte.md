# One search of a large file took half a gigabyte of a shard process

**How it showed.** Twelve anonymous `uses:` searches of one 10 MB file took 4 to 6 GB. A model that tested a shard's engine found it.

**Cause.** A piece of a file's lines ignored its room once a line had given way to names, since the next piece wouldn't know of that line. It also listed every use of the lines of later pieces, only to count those lines.

**Fix.** A piece always stops at its room, and itself says that a line was left out. Gateways already joined that flag across pieces, so no message changed. Past the room, one use is listed for each line.

**Test.** `TestAPieceKeepsToItsRoomAfterALineHasGivenWayToNames` and `TestAPieceListsOnlyTheUsesThatItMayShow`.

**Cost.** Each piece of such a result reads the text again. That wasn't timed.
