# A remote closed, and its repository stayed public

**Found by** the review of 688d9fc.

**How it showed.** The admin made a repository public while its remote was open. The remote closed, and anyone read its new commits. With webhooks, an old event that said "private" had the same effect.

**Cause.** The remote of a private repository was never tried, so sync saw no change when it closed. And the host's old word outweighed a remote that had been open since.

**Fix.** Every http remote is tried in every pass. The remote's answer and the host's word have a note each on the server, and each makes the repository private by itself. See [the design](../sync-compares.md).

**Tests.** `TestAChoiceWhileItWasOpenEndsWhenItCloses`, `TestAnOldWebhookDoesNotKeepAClosedRemotePublic`.

**Cost.** One more request to the git host for each private repository in each pass. A choice that is made after the remote closed, but before a pass saw that, has to be made again.
