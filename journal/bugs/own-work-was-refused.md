# Ordinary work was refused as a fork's

**Found by** a model that attacked the earlier fixes.

**How it showed.** With one remote and no fork, a push was refused after `git rebase main f` and the deletion of `f`, and after `git filter-branch`. The second left a scrubbed secret public.

**Cause.** A branch's reflog goes with it, and `filter-branch` logs only its last commit.

**Fix.** A rebased commit's original is also found by its author, time and paths. A rewrite counts as an amend of each commit.

Three cases are still refused until `origin` has the commits, or `--repo` is given. Work from a removed work tree and branch, and work with no reflog, leave the same traces as a fork that was fetched and merged. Work that went first to a backup remote is like work for a private fork. The committer's name would pass them all, and also that person's private fork.

**Tests.** `TestRewrittenOwnWorkIsFollowed` and `TestACommitWithoutEvidenceWaitsOnlyForItsOwnRemote`. `TestWorkFromARemovedWorkTreeIsFollowed` is marked.

**Cost.** Not measured.
