# A provider's keys came late, left late, or were skipped

**Found by** models that tested JWTs and Spur's assumptions about providers.

**How it showed.** A JWT of a new key got 401 for up to 10 seconds. One failed fetch kept a withdrawn key for 10 minutes. A key with Auth0's older thumbprint was never used.

**Cause.** An unknown key caused a fetch only every 10 seconds, and was refused in between. The interval of fetches was the whole promise. The library checked fields that Spur doesn't use.

**Fix.** A request with an unknown key waits for a fetch that begins after it. A 503 in between was rejected, since a wrong JWT must get 401. Keys are fetched each minute, and their certificates are dropped before parsing.

**Test.** `TestANewKeyWorksAtOnceAndAWithdrawnOneStopsDespiteFailedFetches`, `TestWhichAnswersWithdrawAKey`.

**Cost.** A gateway fetches the keys each minute, and up to once a second while unknown keys come. Their refusal takes up to a second.
