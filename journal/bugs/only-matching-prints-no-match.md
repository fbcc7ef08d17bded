# -o printed what was no match

**How it showed.** Found by the review of 688d9fc. `-o readAll AllLines` printed `readAllLines`. And a suggestion's results showed 5 of 8 copies, with no word of the rest.

**Cause.** The API merges ranges that overlap, and they were printed as they came. A suggestion's notes dropped the reasons `lines` and `locations`.

**Fix.** The command matches the line again, and prints the matches that make up a merged range. For a `symbol:` term it tries the line's words, and the definitions that the file's grammar finds in that line, which gives the names with punctuation. One of those stays merged if the grammar needs other lines to see it. Those notes are printed as labels.
A tester of the clients found that a version which told the language from the path and one line missed a script's, which is in its first line. The result's language now counts. An export names none, so there the path does, and failing that every grammar is tried.

**Test.** `TestOnlyMatchesAndAllThatIsLeftOut` and `TestOnlyMatchesPartsADefinitionFromWhatOverlapsIt`.

**Cost.** None.
