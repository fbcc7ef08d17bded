# A revert was taken for a fork's work

**Found by** a model that tested the earlier fixes.

**How it showed.** A push of `git revert` was refused, so the reverted secret stayed public. The clone had once checked out a branch that was then rebased, merged and pruned.

**Cause.** The revert gave a file the content that the pruned, and so unproved, commit had given it.

**Fix.** Content that a commit's own history had at that path is no sign of a copy. Four other refusals of own work were left to [a later change](../proving-a-commit.md).

**Test.** `TestARevertIsFollowedThoughAPrunedBranchHadItsFile`.

**Cost.** A walk of the history for a commit that looks like a copy.
