# A merge held the longest line of every input

**How it showed.** Found by the review of 688d9fc. Merging 12 files of one 16 MiB line each took 250 MiB, of which 2 were budgeted.

**Cause.** Each input's read buffer grew to its longest block, and stayed so.

**Fix.** Blocks are copied in pieces, and their checksum is worked out on the way.

**Test.** `TestAMergeHoldsNoLongLineWhole`.

**Cost.** None that was measured.
