# Git carried a fork's text past the check

**Found by** a model that tested clones on real processes.

**How it showed.** A plain `spur push` published a fork's text after a squash into a renamed folder, of a file marked `-diff`, or of one that the fork had once deleted. So it did text from a fork's merge, and a commit that had gone to the fork by `origin`'s push URL.
And it refused own work after `rebase --rebase-merges`, `merge -s resolve`, an empty message, or new dates for another author's commit.

**Cause.** The check of text skipped the fork's new files and its merges, and let attributes decide what is binary. Remotes were known by their fetch URLs alone. Three of git's messages in the reflog weren't known.

**Fix.** A fork's new file counts where its folder has left the project, and we change one of its base name. Only stashes are skipped, and content decides what is binary. A push to a URL of another owner or name counts as another remote's.
The first version went by the base name alone, and a tester showed that two unrelated `README.md` then stopped a push. It also let one commit for another author vouch for all of theirs.
Once `git fetch --prune` has removed the only record of a push to a fork, that commit is like any that was written there, and counts as the project's. `TestSomeOwnWorkLooksJustLikeAForks` finds the two clones alike, and `TestACommitThatWentOnlyToAForkStaysAGuessAfterPruning` stays marked. A push URL that is still set tells nothing of any one commit.

**Tests.** `TestAForksTextIsAGuessWhereverGitCarriesIt`, `TestAnAbandonedBranchHoldsUpNoWorkInOtherFiles`, and new cases of `TestWorkThatWasWrittenHereIsFollowedBesideAFork`.

**Cost.** One more git command for each remote in a proof. The check of text remains a safeguard and no proof: see [proving a commit](../proving-a-commit.md).
