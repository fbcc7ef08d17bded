# A used link signs in again after a recovery with a loss

**How it showed.** Found by a tester of the web page. Within its hour, a link of `spur up` that had been used signed in as the admin again after `spur recover --accept-loss`.

**Cause.** What says that a link is used is a token's row, and such a recovery ends all of those.

**Fix.** None: **this is still open.** Sealing the cluster's history into the code would end it, but `spur up` doesn't know the history. That was not tried.

**Test.** `TestAUsedLinkStaysUsedAfterARecoveryWithALoss` is marked as a known bug.

**Cost.** None.
