# A secret stayed if it was scrubbed before the first shared push

**How it showed.** A second reader pushed a repository privately, shared it, and then reset and pruned a commit with a secret. The next push was refused, so readers kept the secret.

**Cause.** Only shared pushes noted an ancestor of the indexed commit, and nothing else showed shared history.

**Fix.** Every push from a folder notes the root. Every fork has that root too, so a private repository's name and refs don't go by it alone. It also counts only where the clone lacks the indexed commit or is shallow: a push through the API, or one that was cut short, can leave the root of an earlier project, which would have given that project to the readers of an orphan branch.

**Test.** `TestASecretLeavesThoughItIsScrubbedBeforeTheFirstSharedPush`, `TestAnAncestorOfAnEarlierProjectGivesReadersNothing`.

**Cost.** One more git command in a private push, and one write for each repository after the upgrade. A private shallow clone notes one only at its first push, since its oldest commit would change with each. A private push of a new commit runs 16 git commands in a clone and 19 with no remote, where 5d20ddae ran 27 and 21. A first push runs 14, where it ran 11 and 12.
