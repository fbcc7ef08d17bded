# In mid-upgrade, a push that lacked room got 503

**How it showed.** A model that tested rolling upgrades found it.

**Cause.** The new leader refused with a code that fed33ff0's gateways don't know.

**Fix.** It sends the old code, and says the rest in a new field.

**Test.** `TestTheLastReleasesGatewayTellsOfALackOfRoom`.

**Cost.** None.
