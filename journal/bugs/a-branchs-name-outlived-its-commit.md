# A default branch kept the wrong name

**Found by** the random histories of `gitpush`, and a model that attacked the earlier fixes.

**How it showed.** Under `spur up`, `branch:main` omitted a clone that had come to `main` with no new commit. And a detached `HEAD` at the indexed commit stayed `main` after that had moved on.

**Cause.** Both compared only commits.

**Fix.** The follower compares the branch too. A detached `HEAD` keeps a name only while that branch is at its commit, or the clone has none of that name.

**Tests.** `TestAFollowerNoticesAnotherBranchAtTheSameCommit`, and the random histories.

**Cost.** One more run of git for each clone in each look.
