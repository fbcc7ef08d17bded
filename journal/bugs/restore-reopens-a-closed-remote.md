# A restore reopened a repository whose remote had closed

**Found by** the review of 688d9fc.

**How it showed.** `spur sync --public` hid a repository when its remote closed. The cluster was restored from an older backup. It stayed public, and the same sync pushed its new private commits to it. An organisation's deleted and renamed repositories came back too.

**Cause.** Sync acted on a change in its own record. A public repository with a closed remote was taken for the admin's choice, and a record that had left was never looked at again.

**Fix.** Sync notes a closing in the repository's source, in the write that makes it private. Public without that note is put right in every pass, and each pass reads the server's list. See [the design](../sync-compares.md).

**Tests.** `TestARestoreDoesNotReopenWhatHasClosed`, `TestAChoiceSinceItClosedIsKeptOnTheServer`, `TestARestoreDoesNotUndoTheHostsWord`, `TestWhatARestoreBringsBackIsWithdrawnAgain`, `TestAChoiceUnderAnEarlierReleaseHolds`.

**Cost.** A pass lists the server, at a request for each 1,000 repositories. Sync's records have a new version, and a source has notes that an earlier `spur` refuses.
