# A leader that only its own host could call kept the lead

**How it showed.** A model that tested the operator's promises had a firewall stop all calls into the leader's host. Every push and revocation through the other gateways got 503, with no end.

**Cause.** A leader [gave way](a-cut-off-leader-kept-the-lead.md) only if no gateway at all called it, and the one on its own host still did. No follower could relay to it either.

**Fix.** It also offers to give way once half of the gateways that it heard in its term have stopped calling, or most machines are down. As before, only a catalog that gateways keep calling takes that offer.

**Test.** `TestALeaderThatOnlyItsOwnHostsGatewayReachesGivesWay`.

**Cost.** If one of two gateways is cut off from the leader alone, there is now an election where a relay did. A leader that is elected behind such a firewall, with half of the machines or more, still keeps the lead.
