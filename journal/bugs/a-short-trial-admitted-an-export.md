# A short trial alone admitted an export near the limit

**How it showed.** The review of 688d9fc read it in the code. On a model of shards whose first 4 ms suggest a sixth of the truth, an export of 67 minutes was admitted, to be ended after its hour.

**Cause.** The long trial ran only if the short one refused. A page has a guard for estimates from so little work, and an export had none.

**Fix.** The short trial admits only an export that it puts under an eighth of the hour.

**Test.** `TestAnExportIsRefusedOnlyIfAShareCouldNotFinishItInAnHour`.

**Cost.** An export of over seven minutes begins half a second later.
