# A tag that its origin had deleted stayed readable, and was called up to date

**How it showed.** A second reader deleted a branch and a tag with a secret at the origin of a public clone. Both stayed searchable, and `spur push` said "up to date". Git prunes no tag by default, so that would have lasted.
A branch that only the clone had also kept its secret after an amend and `git gc --prune=now`.

**Cause.** A ref went only if both the clone and its origin had lost it, although the origin alone is a shared clone's source.

**Fix.** A selected ref goes once the origin answers without it. The check for a rewritten ref is deleted. A first fix only called the repository stale, which left the secret readable until someone read the status.

**Test.** `TestARefThatOriginHasDeletedLeavesTheIndex`, and the random histories of git, which now demand it.

**Cost.** A ref that only the clone has, and that was pushed with `--repo` or before the repository was shared, goes at the next push that selects it. To keep such refs, trust the clone.
