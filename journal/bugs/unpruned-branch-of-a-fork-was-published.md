# A fork's branch that no fetch had pruned was published

**Found by** a model that tested the earlier fixes.

**How it showed.** `origin` had pointed at a private fork, or a refspec had put the fork's branch under `origin/`. After a plain `git fetch` of the project, a push of that branch reached readers.

**Cause.** Any fetch ended the doubt about all of `origin`'s branches, also those that it didn't bring.

**Fix.** A branch proves nothing if the last fetch brought all of `origin`'s and not that one. It is a fork's if a refspec wrote it from another URL, or if the clone was made from another URL and the project hasn't confirmed it.

One case stayed open until [the remote was asked](../proving-a-commit.md). Git doesn't record the URL of an earlier fetch, so after `git fetch origin main` the fork's branch looks like any of the project's. To doubt them all would refuse everyday work (`TestOriginsBranchIsFollowedAfterAFetchOfAnother`).

**Tests.** `TestAForksBranchThatNoFetchHasPrunedIsAGuess`, and `TestAForksBranchStaysAGuessAfterAFetchOfOneBranch`.

**Cost.** A colleague's unmerged branch that `origin` has deleted needs `--repo`, as it did after `--prune`.
