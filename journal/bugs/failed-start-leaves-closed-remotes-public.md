# A sync that couldn't start left closed remotes public

**Found by** a tester of the clients.

**How it showed.** An organisation's token had expired, so each run exited. A URL of a list beside it closed, and stayed public.

**Cause.** Only organisations' records were looked at before the exit.

**Fix.** A record keeps its URL, and all are tried. So are those that have left while too many did to delete any.

**Tests.** `TestABadLineDoesNotKeepAClosedRemotePublic`, `TestWhatMayNotBeDeletedStillTurnsPrivate`.

**Cost.** None.
