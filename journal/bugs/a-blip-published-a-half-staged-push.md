# A blip published a half-staged push

**How it showed.** The only gateway, or the catalog, was away for 4 s while a large push was indexed. Every shard was then missing, for every repository, until that push was done: 15 to 44 s. The review of 688d9fc found it.

**Cause.** Reports come only through gateways. After 3 s without any, the leader took every process for down, and a shard with no replica holds nothing back. So it published a push that
nobody had staged. The visible epoch also moved on after 4 s, though the log couldn't reach any shard.

**Fix.** The leader is deaf while no gateway has called for a second, and silence doesn't count then. After such a break each process has its 3 s again, and each shard its 4 s.
Only subtracting the break would have left a process under 2 s to find a restarted gateway.

**Test.** `TestALeaderThatHearsNoGatewayLeavesNoShardBehind`, on the simulator's clock.

**Cost.** A process that dies during a break holds its pushes back for up to 3 s after it.

It was timed against 688d9fc with other fixes, in [the row for d2a30ab](../cost-of-the-fixes.md).
