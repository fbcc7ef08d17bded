# With a push token, a purged secret stayed readable

**How it showed.** A model that tested syncs and clones purged a secret from an origin. A job with a push token, whose clone was at the indexed commit, printed "up to date".

**Cause.** The token wasn't told that the repository had readers, and asked the origin only if the server refused a commit.

**Fix.** Those who may push are told, so each push asks. What the origin has lost [is withheld](../evidence-for-readers.md). The reproducer now accepts an answer that is partial for that reason, and also checks that readers get the clean commit after a pull.

**Cost.** A push token learns whether a repository is shared, but not with whom.

**Tests.** `TestACommitThatOriginHasLostIsWithheldUntilItIsBackOrReplaced`, `TestALostCommitIsWithheldFromEverySnapshotUntilItIsFoundAgain`.
