# Outages showed internal addresses

**Found by** a model that tested answers under faults.

**How it showed.** With the catalog paused, anonymous callers got gRPC's error, with both processes' addresses.

**Cause.** Several places formatted a cause into a refusal, which the gateway passed on whole.

**Fix.** The gateway cuts the cause from every 503 but the admin's, and names the request in its log. Mending each place would have missed the next, and those in other processes.

**Test.** `TestOnlyTheAdminIsToldTheCauseOfAnOutage`.

**Cost.** A push token no longer sees why the store failed.
