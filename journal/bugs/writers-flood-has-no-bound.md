# A flood of brief calls from the admin or a pusher had no bound

**How it showed.** The author of [the door](../one-door.md) saw it by reading. Of 300 reads of a repository at once with such a token, all were in the catalog together. So were the checks of a push token, before its pushes had a place.

**Cause.** These callers took no turn for brief calls and writes, so that no flood of searches could hold up a revocation.

**Fix.** They have 128 places apart from the searches' queue, with a line for each caller and route. A flood of reads, pushes or grants to teams therefore holds up no revocation of a token.
A grant gives its place back once it has landed, before it waits for earlier pushes.
At first it kept the place while the leader waited for shards, and a tester of access had a removal wait behind 50 joins a second. So a write now holds its place for 100 ms at most. The searches' queue would not do: it lets a heavy caller have one step in flight, and a write's step lasts for a sync of etcd's disks.

**Test.** `TestAFloodFromATokenThatWritesWaitsInTheGateway`, `TestAFloodOfPushesWaitsInTheGatewayForTheCheckOfItsToken` and `TestAGrantThatWaitsHoldsNoPlace`.

**Cost.** One caller has at most 64 calls of one route at work on a gateway, or 640 slow writes a second. Further ones wait up to 15 s, and then get 429.
