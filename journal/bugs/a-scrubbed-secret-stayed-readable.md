# A secret that was scrubbed from a shared clone stayed readable

**How it showed.** A second reader tried the usual way to remove a secret: rewrite, force-push, and then `git gc --prune=now` or a fresh clone. `spur push` refused the clean commit as "another project", and readers kept the secret.
The same refusal followed a squash-merged branch that git had pruned, and CI's shallow clone of a pull request and then of `main`.

**Cause.** The proof of shared history needed the indexed commit itself, which is the very commit that a scrub destroys.

**Fix.** For a shared repository, `Notes.Held` keeps the oldest known ancestor of the indexed commit. A commit that shares history with the ancestor shares it with the indexed commit, so the check is as strict as before.
This replaces the search for an earlier commit that the clone happens to hold.

**Test.** `TestASecretLeavesThoughTheCloneHasLostTheIndexedCommit`, `TestASecretLeavesARepositoryWithNoRemoteThoughItsCommitIsPruned`.

**Cost.** One walk of the first parents at the first shared push, and after each push that isn't a fast-forward. A repository that has had no push since it was shared has no ancestor yet, and a shallow clone knows only its oldest commit. Those may still need `--repo` once.
