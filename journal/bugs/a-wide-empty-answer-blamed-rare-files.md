# An empty answer blamed files that were rare in its scope

**How it showed.** With 48 processes, one LFS pointer among 105 files was given as the likely reason for an empty answer. A model that tested a wide cluster found it.

**Cause.** Each process judged the share among its own few files, and the gateway took the union.

**Fix.** If some process suspects such files, the gateway asks all for a census, and judges the sum. Sending one with every empty answer was passed over, since most never look at a location.

**Test.** `TestAnEmptyAnswerBlamesNoFileThatIsRareInTheWholeScope`.

**Cost.** One more round for those empty answers.
