# A branch's empty file made another branch be indexed

**Found by** a tester of the clients.

**How it showed.** `HEAD` named an unborn branch, and a crash had left `refs/heads/main` empty. The index was emptied, or took the only other branch.

**Cause.** `git for-each-ref` skips a broken ref with a warning.

**Fix.** Before a branch is chosen, each one's file must name a commit.

**Tests.** `TestABrokenBranchIsNotPassedOver`.

**Cost.** None. A remote on another machine doesn't show such damage.
