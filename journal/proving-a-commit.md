# Proving that a commit is the project's own

[A later design](readers-get-what-origin-lists.md) has replaced this one.

**Problem.** A work tree can hold a private fork's commits, and `spur push` must not give those to the project's readers. It must also follow commits that no remote has yet.
The earlier code replayed the reflog to trace each amend, rebase and cherry-pick to its original, and guessed from `FETCH_HEAD` which URL `origin` once had. Three rounds of testers each found another leak, and more ordinary work that it refused.

**Decision.** A commit needs one of three proofs (`provenance`).

1. It is in the indexed history.
2. The project's URL has given it, or lists it now. Only two records name a URL: the clone's first entry and `FETCH_HEAD`. If they don't settle a push that would be refused, the remote is asked.
3. It was written here. The reflog shows that, and a copy must have the author and time of a proved commit. No other remote may have had it.

Git logs a squash or a patch like any commit. So one check of text remains: work that was written here may add no line that an unproved commit has added to the same files, also under an earlier name, unless the project has had that line.

## Options

| Option | How it was tried | Result |
|---|---|---|
| Only what the remote lists | By argument | It is the simplest, and leaks nothing. But `spur up` would follow no commit or amend before `git push`, against the promise |
| Work written here counts only in a clone with no unproved commit | By argument, against the tests | It needs no check of text. But one pruned branch or an `upstream` remote would stop every local commit (`TestACloneOfTheSameRemoteIsFollowed`, `TestARevertIsFollowedThoughAPrunedBranchHadItsFile`) |
| Trust `origin/*` unless there is a sign of another URL | The earlier code | It leaks, since one more fetch removes each sign |
| Trust only the two records, and never ask | By argument, against the tests | Any other branch of `origin` is refused after `git fetch origin main` (`TestOriginsBranchIsFollowedAfterAFetchOfAnother`) |
| Ask whether the remote holds the commit, by `git fetch --negotiate-only` | Run with git 2.39 | It would also cover a commit that a force-push has replaced. But a remote that shares its objects with a fork confirmed the fork's secret commit |
| Ask with `ls-remote` alone | By argument | It proves nothing about a branch that has moved on since the last fetch. So those are fetched too, into a scratch repository |
| Trust the committer's name | By argument | It passes that person's private fork, which is the usual case |
| Compare text only with commits that a ref or a reflog reaches | The earlier code | `git pull --squash URL` leaves neither. All stored commits count now, but for those of stashes |
| Call it a copy only if it has all of a file's added lines | The earlier code | One edit in each file passed. One line is enough now, also as a part of a longer one |

**How often one line refuses honest work.** In this project's history, 1,106 commits landed ahead of others that had been written earlier, in 4,160 pairs. With those others as the unproved commits, 3 were refused, two of them for generated code.
A first trial took the next 100 commits as the unproved ones, and refused 42 of 157. It was no fair test, since those descend from the commit and move its lines about. A clone that is far behind another remote may lie between the two.

## What no rule can tell apart

`TestSomeOwnWorkLooksJustLikeAForks` builds each pair, and finds the same objects, refs, reflogs, settings and `FETCH_HEAD`, and the same listing from the remote.

| Own work | A fork's |
|---|---|
| A commit from a second work tree is merged, and that tree and its branch are removed | A fork's branch is fetched, merged and removed |
| A commit is pulled, `origin` replaces it, and the clone fetches | A commit is pulled while `origin` points at the fork, and the clone fetches from the project |
| A commit is pulled, and a later fetch fails since `origin` is away | The same, but `origin` pointed at the fork for the pull |

Two ways out were tried in that test, and both fail. A clone with no `FETCH_HEAD` hasn't only its own commits, since a fork can push into it. And an old date on `.git/config` doesn't show that `origin` stayed put, since `insteadOf` can come from any other setting.

To follow the left would publish the right, so both are refused. Nothing is deleted, and `--repo` or a push to `origin` ends it. Neither arises if the commit was indexed before its evidence went.
`TestWorkFromARemovedWorkTreeIsFollowed`, `TestWorkWithNoForkAnywhereIsFollowed` and `TestAPulledCommitIsFollowedAfterAFetchHasFailed` stay marked for that.

**A subtree** is another URL's code, and nothing in a clone says who may read that. `TestASquashedSubtreeIsFollowed`, which stays marked, and `TestAForkAsASubtreeIsAGuessUntilOriginHasIt` run the same command, on a library and on a private fork. Shared history would tell only those two apart, and not a private library from a public one. So both wait for `origin` or `--repo`.

**Text that a user commits as their own** is the last case, and there the choice is the reverse. Whoever retypes a fork's change, or pastes it from a file outside the clone, leaves just what they would by writing it. So does a squash once git has pruned the original. To refuse that is to refuse every new commit, which is the first option above. The manual says so.

## Cost

A push that would be refused now contacts the clone's remote, for at most 15 s. With no network or login, a commit of `origin` that neither record covers is refused until the next `git fetch`. That includes a fresh clone's tags that no branch reaches.
A commit that `origin` lacks costs a listing of the clone's objects: 0.23 s for this project's 33,000.
A fetch that fails empties `FETCH_HEAD`, which then looks as it does after a pull from a fork. And a squash from a removed work tree is now refused, like a fork's.
The rules are fewer, but the code is longer, since asking the remote took more than what was deleted. [A tester found more](bugs/holes-in-the-proofs-of-a-commit.md) in its first version.
