# A pattern that spans lines lost the definition

**How it showed.** Found by a tester of searches. For `parse /\{\n\s*return/`, every result had its definition's line with a `limit` of 50, and one or two lacked it with 1,000.

**Cause.** Such a file's lines were chosen only if its first ones fitted in what was left of the response. A later piece goes on from a place in the text, and couldn't choose again.

**Fix.** The collector keeps room for the definitions that are still to come. That needs no knowledge of earlier pieces but their count, and replaces the second pass.

**Test.** `TestAPatternThatSpansLinesGivesTheSameLinesInPiecesOfAnySize`.

**Cost.** None that was measured.
