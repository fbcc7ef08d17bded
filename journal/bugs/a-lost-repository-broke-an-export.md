# A lost repository broke off an export

**Found by** `TestARollingUpgradeAndItsUndoingFailNoRequest`, which failed now and then with "export: no answer". No release had the bug.

**Cause.** [The check before each piece](export-outlasts-a-removal.md) failed the export if its buffer held a line of a repository that had just been deleted or closed. A busy cluster deletes repositories all the time.

**Fix.** The gateway's buffer knows whose lines it holds, and drops those. It also counts the lines for `files`. Only a line whose beginning has gone out, which takes one of over 128 KiB, still ends the export.

Dropping was wrong too, as a model that tested the clients then showed: an export had 7 of a deleted repository's 20 files, and called itself complete. Any drop now gives the reason `access_lost`, which a cursor carries on. Another model showed the same for a loss between two requests, where the shards do the dropping. They now report it.

A model that checked a record of requests found that a large page broke off even for a branch that it had sent already. It now asks only about its next piece.

**Tests.** `TestOrderAfterARemoval`. `TestAPageOutlastsTheDeletionOfWhatItHasSent`. `TestAnExportThatLosesARepositoryGoesOnWithoutIt` forces the order. `TestDroppedLinesLeaveTheOthersOfAnExportWhole`.

**Cost.** One copy of the buffer for each loss.
