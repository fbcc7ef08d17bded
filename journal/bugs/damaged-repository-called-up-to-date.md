# A damaged repository was called up to date

**How it showed.** Found by the review of 688d9fc. It was found by reading: `spur repo list` and `spur repo show` compared only the two commits.

**Cause.** Neither looked at `damaged`.

**Fix.** Both say that it is damaged, and what brings it back.

**Test.** `TestADamagedRepositoryIsNotUpToDate`.

**Cost.** None.
