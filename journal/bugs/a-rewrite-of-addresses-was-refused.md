# A rewrite of the author's address was refused

**Found by** a model that tested the proofs of a commit.

**How it showed.** After `git filter-branch --env-filter`, a shared clone needed `--repo`.

**Cause.** The new history shares no commit with the indexed one, and [a copy was known](../proving-a-commit.md) only by its author and time.

**Fix.** The reflog links a rewritten history to its original, as it did for an amended first commit, if the rewrite left the last commit's files alone. And a copy is also known by its files and time. Each commit needs that proof, so a fork's stays a guess.
The first version went by the files alone. Then a new commit of a fork's files would have vouched for an earlier cherry-pick of them, which may be the last evidence against it.

**Tests.** `TestAHistoryWithItsAuthorsAddressRewrittenIsFollowed` and `TestARewriteOfAddressesVouchesForNoForksCommit`.

**Cost.** A few more runs of git, for a history that shares no commit with the indexed one.
