# The new proofs of a commit had holes

**Found by** a model that attacked [those proofs](../proving-a-commit.md) on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A fork's commit was published after `git fetch origin ID` | Git notes that in `FETCH_HEAD` without asking, if it has the commit | Such a line proves nothing, so the remote is asked |
| A fork's squash was published after a rename | Only the same paths were compared | So are those that the project has lost. To compare all that `HEAD` lacks refused 39 of 1,106 honest commits, and this refuses 3 |
| The same in a partial clone | A commit whose patch couldn't be made was passed over | Its whole files count |
| The same if it was amended into a merge | A merge had no lines | Those that no parent has count |
| `commit --amend --author` was refused | A copy needed its original's author | The reflog names an amend's original |
| Every commit was refused in a clone without trees | An unreadable pruned branch was an error | It is passed over |
| `swipe` repeated a pruned branch's `wip` | Any part of a line counted | No part of a word does |
| With 24 silent remotes, `spur up` followed and withdrew nothing for a minute | A look waited for each | It waits a second, and a later look takes the answer |

The last four were new. One new refusal stays: a pulled commit, once a later fetch has failed and while the remote can't be reached.

**Tests.** `TestAForksWorkIsAGuessHoweverItIsCopied`, `TestWorkThatWasWrittenHereIsFollowedBesideAFork`, `TestAPartialCloneIsJudgedByWhatItHas` and `TestALookDoesNotWaitForASilentOrigin`.

**Cost.** All unproved commits are compared with their parents, and not only at the paths that the push changes. The check took 0.25 s beside 1,000 of them.
