# A leader that was cut off kept the lead

**How it showed.** With only the links from the gateways to the leader cut, every search that took a shard over 40 ms lacked all shards, and no write landed. The review of 688d9fc found it.

**Cause.** The leader marked every process down, and a gateway gave such a process up after 20 ms, even one that answered every call. The leader still reached etcd, so nothing deposed it.

**Fix.** A deaf leader [marks nobody down](a-blip-published-a-half-staged-push.md), and after 4 s sets `deaf` in its entries. A follower that gateways have kept calling for a second then takes over.
A gateway gives up a process that is marked down only after it has ignored that gateway's ping for a second.

Two other ways were weighed and not built. A deaf leader could stop writing, but then the lead would go round for ever in a cluster with no gateway up.
A follower could take over on a gateway's word alone, but then two gateways with different cuts would pass the lead back and forth.

**Test.** `TestALeaderThatNoGatewayReachesGivesWay` and `TestAPeerThatAnswersIsNotGivenUpOnTheCatalogsWord`.

**Cost.** A field in the log. A search that needs a paused process which is marked down waits a second for it, if it is the first on its gateway to ask.
A gateway that alone is cut off from the leader needed [another fix](a-gateway-cut-off-from-the-leader-could-not-write.md).
