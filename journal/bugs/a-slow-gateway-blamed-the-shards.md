# A slow gateway blamed the shards

**How it showed.** With one gateway's packets 350 to 500 ms late, each search through it was a 200 with all shards missing. So were searches in flight when a gateway was paused.
Runs of faults on a large cluster had shown 276 such answers, with no known cause. The review of 688d9fc found this one, and those of [a new gateway](a-new-gateway-lacked-all-shards.md) and [a woken one](a-woken-gateway-lacked-all-shards.md).

**Cause.** Any shard that hadn't answered when a round ended was missing, whoever had used up the time.

**Fix.** The fanout gives [a verdict](../missing-or-late.md) on each such shard. One that is only late gives `budget`, or 503 if the gateway has nothing.

**Test.** `TestNoSingleFaultDuringAPushMakesAShardMissing`, `TestAShardIsMissingOnlyIfEachReplicaDeclinesOrIgnoresPings`, `TestAGatewayThatHearsNoProcessBlamesOnlyThoseThatAreDown` and `TestWhatAPageSaysOfShardsThatDoNotAnswer`.

**Cost.** The first search that meets a paused shard says `budget`, if its timeout is under about 700 ms. A slow gateway's `/readyz` still says 200.

It was timed against 688d9fc with other fixes, in [the row for 319d667](../cost-of-the-fixes.md).
