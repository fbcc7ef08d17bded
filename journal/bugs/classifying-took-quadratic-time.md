# Classifying a small file took quadratic time

**How it showed.** Found by the review of 688d9fc. A `.m` file of 50 KB with many comments, and many `(*` that never close, took 9 to 17 s. 72 of them held up every other push for over 75 s.

**Cause.** The regex with which enry's classifier skips comments reads to the text's end for each comment that follows an unclosed opener.

**Fix.** Strings, and then comments, are taken out in linear time before the classifier sees the text. Its regex then has nothing to find, and makes one pass. A shorter prefix would have stayed quadratic, and judged by less.
Of 181 real files that reach the classifier, none changed its language. Markup within a string no longer counts, so some can, and runs are of version 4.

**Test.** `TestTheClassifierIsLeftNoComment`, `TestMarkupInAStringDecidesNoLanguage` and `TestOpenersThatNeverCloseCostNoMore`.

**Cost.** A replica that opens an earlier run first reads the files whose language isn't their extension's main or only one.

It was timed against 688d9fc with other fixes, in [the row for 319d667](../cost-of-the-fixes.md).
