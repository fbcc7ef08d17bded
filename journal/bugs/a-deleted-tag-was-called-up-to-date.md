# A tag that its origin had deleted stayed readable, and was called up to date

**How it showed.** A second reader deleted a branch and a tag with a secret at the origin of a public clone. Both stayed searchable, and `spur push` said "up to date". Git prunes no tag by default, so that would have lasted.
A branch that only the clone had also kept its secret after an amend and `git gc --prune=now`.

**Cause.** A ref that the origin doesn't list was stale only if the clone had moved it. And it counted as rewritten only while the clone still held the old commit.

**Fix.** Every indexed ref that the origin doesn't list makes its repository stale, with the command that removes it. It is deleted once the clone's ref lacks the indexed commit, since neither the clone nor its origin then offers that.
Deleting it at once was rejected: nothing tells it from a ref that was pushed with `--repo`, and doubt never deletes.

**Test.** `TestARefThatOriginHasDeletedIsStaleUntilItGoes`, `TestAnUnlistedRefGoesOnceItsCommitIsAmendedAwayAndPruned`.

**Cost.** A ref that was pushed with `--repo`, and a merged branch that remains in the clone, make the repository stale too.
