# A gateway with no range stayed bypassed

**How it showed.** After a cut of 8 s, it was still bypassed 14 minutes later. A model that tested a wide cluster found it.

**Cause.** Trials went only to the gateway whose own range was forgone.

**Fix.** Every bypassed gateway gets trials, with another's part if it has none.

**Test.** `TestAGatewayWithNoRangeIsUsedAgainOnceItHasRecovered`.

**Cost.** Five more parts a second while one is bypassed.
