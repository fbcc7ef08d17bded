# A push from a branch's checkout deleted that branch for good

**How it showed.** A model that tested syncs and clones had CI push `--branch 'release/*'` from a fresh clone of each branch. Each release branch dropped out with its first build.

**Cause.** The checkout made it the default branch, which deleted its ref. The next clone didn't have it to bring back.

**Fix.** [Readers follow one recorded branch](../evidence-for-readers.md), which no checkout changes. In a private repository, a selected branch that was the default becomes a ref again. The reproducer now runs a job with the branches after the grant, since refs that were pushed privately have no evidence.

**Cost.** None.

**Tests.** `TestABranchThatWasCheckedOutStaysIndexed`, `TestReadersFollowOneBranchAndNeverGoBack`.
