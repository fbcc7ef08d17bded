# A slow sync put an older commit over a newer

**Found by** the review of 688d9fc.

**How it showed.** Sync had fetched a commit when the hook landed a newer one, which removed a secret. Sync got 409, and sent its own again on the new base.

**Cause.** It fetched before it learned the server's commit, and retried from the same clone.

**Fix.** A step reads the server's commit before its fetch, and may replace no other. After a conflict it starts over.

**Tests.** `TestASlowPassPutsNoOlderCommitBack`.

**Cost.** One more request to Spur for each repository in each pass.
