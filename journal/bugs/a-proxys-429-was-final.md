# The Go client gave up at a proxy's 429

**Found by** a model that tested clients and connectors.

**How it showed.** A 429 without Spur's JSON failed the call at once, and stopped all later refs of a push.

**Cause.** Only Spur's own code counted as a request to wait.

**Fix.** Every 429 does, with its `Retry-After`.

**Tests.** `TestAProxysOwn429IsWaitedFor`.

**Cost.** None.
