# A script's numbered pages mixed commits, or got 410 for an hour

**Found by** a model tester, who attacked the fixes of GitHub's API.

**How it showed.** `gh api` with text matches and its own page numbers got two commits at one gateway. Behind round robin, a repeated search got 410 at every try. A regex after a parenthesis became a literal, and parentheses around two dropped qualifiers matched nothing.

**Cause.** A first page that seemed gh's was remembered only under its checked number. A walk that began at a later page was kept for an hour, and only a first page replaced it.

**Fix.** Every first page is remembered under the plain number too. A walk without a first page ends with its first 410. The two queries are mended and refused.

**Test.** `TestGhsPagesThatAScriptNumbersKeepToOneCommit`, `TestAGatewayThatGetsOnlyLaterPagesRefusesNoSearchForGood` and `TestTranslations`.

**Cost.** One more entry in a bounded cache for each of gh's searches.
