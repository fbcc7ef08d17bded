# A checkout of origin's tip lost the branch's name

**Found by** a model that tested the earlier fixes.

**How it showed.** After `git fetch` and a checkout of `origin/main`'s commit, as CI does, `branch:main` omitted the repository.

**Cause.** The fix for a detached `HEAD`'s name looked only at the local `main`, which the clone had left behind.

**Fix.** `origin`'s tip counts too, if the local branch is in its history or is as it was cloned.

**Test.** `TestACheckoutOfOriginsTipKeepsTheBranchsName`.

**Cost.** Up to three more runs of git with a detached `HEAD`.
