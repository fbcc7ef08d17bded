# An export outlasted the removal of its reader

**Found by** a model that tested the manual's caveats.

**How it showed.** 699 of 700 files came after the removal.

**Cause.** The caller was checked only at the start.

**Fix.** Exports, pages and downloads check again before each later piece. An export's rounds leave out what has been lost.

**Test.** `TestARemovalHoldsForEveryLaterPieceOfAnAnswer`.

**Cost.** A call to the catalog for each piece and round. It hasn't been timed.
