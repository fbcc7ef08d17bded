# A used link signed in again after a recovery with a loss

**How it showed.** Found by a tester of the web page. Within its hour, a link of `spur up` that had been used signed in as the admin again after `spur recover --accept-loss`.

**Cause.** What says that a link is used is a token's row, and such a recovery ends all of those.

**Fix.** A gateway takes no code that was made before it started. Only `spur up` makes one, once its gateway is ready, and whatever loses the row restarts them both: a recovery, a restore or a rollback.
Sealing the cluster's history into the code would have missed a rollback, which keeps the history's name.

**Test.** `TestAUsedLinkStaysUsedAfterARecoveryWithALoss`.

**Cost.** An unused link ends if the gateway restarts. The admin token still signs in, and the refusal says where it is.
