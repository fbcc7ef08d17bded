# Idle connections locked others out

**How it showed.** With a low limit on open files, one caller's idle connections kept everyone else from connecting, and pushes on older connections got 503. The review of 688d9fc found it.

**Cause.** Nothing bounded connections. By reading, nothing bounded the sum of headers either, which net/http holds before any handler runs.

**Fix.** The listener counts both by address. Past a bound it closes a connection of the address that holds most. Closing the longest idle one of all would have hit a load balancer's first.

**Test.** `TestAFloodOfConnectionsClosesOnlyItsOwn` and `TestLongHeadersShareABudget`.

**Cost.** Three uses of a lock for each request. Behind a proxy all connections are the proxy's, so it must bound its own clients.
