# An empty repository made history searches partial

**How it showed.** An independent tester ran `spur push` and `spur sync` with `--history=readers` on a repository with no commit, and on one that had lost its last branch.
From then on, every `type:diff` search that had either in scope was partial and exited with 2, and the second was reported as ever further behind. One empty repository in an organisation was enough. It was never released.

**Cause.** A history is withheld until it is pushed, and a branch with no commit has none to push.

**Fix.** Such a history stays out of every search, but counts as neither withheld nor behind if its branch has no commit, both at the snapshot and now.

**Cost.** A search reads three more rows for each withheld or trailing history that its caller can read.

**What remains.** An emptied repository's patches stay in the store until its history is pushed or turned off. A plain folder whose history the admin turns on is still reported as withheld.

**Test.** `TestPatches/a_branch_with_no_commit`.
