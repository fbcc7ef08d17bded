# Definitions after a comparison in a template were missed

**How it showed.** Found by the review of 688d9fc. After `enable_if_t<N >= 64, bool>`, all functions were lost until the next `;` outside a body. So were the struct after `bool B = N < 8>`, and the second name of Python's `a = b = x`. A `typedef` with half a million commas also crowded out later definitions.

**Cause.** Each `<` and `>` counted as a bracket. Python's rule read one target. A name was recorded again for each comma.

**Fix.** `>=`, `<=` and `<<` are no brackets in C++. If the brackets still don't pair, the reader goes back, once, to the first `>` that a name follows. Python's rule reads each target, and a repeat isn't recorded.
On Debian 12's `/usr/include` with LLVM 14, and Python 3.11's library, that found 124 more definitions and dropped one, which was false.

Segments are of version 4, and replicas index their text again. A replica that has earlier segments can't rank by class, so the first entry of log format 4 turns that off until all have finished, as the last upgrade did.
Letting old segments rank meanwhile would have kept the better order, but twins would disagree on a few files, and a cursor could skip those.

**Test.** `TestFindsExactlyTheMarkedDefinitions`, `TestRepeatsOfOneNameCrowdOutNoOther`, `TestVersion3sFilesGainDefinitionsAndAreClassifiedAnew` and `TestRankingByClassWaitsAgainAfterAnUpgradeFromFormat3`.

**Cost.** One pass over all stored text after the upgrade. Meanwhile results are ordered by tier alone, and `symbol:` lacks the unfinished shards.
