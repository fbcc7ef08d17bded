# One gateway decided whether a process could be called

**How it showed.** A model that attacked [the first fix](replicas-move-to-unreachable-machines.md) found it twice. A machine behind a firewall passed if it had a gateway of its own, and shards went missing. And one gateway that could call nobody made healthy machines count as unreachable, so a drain hung.

**Cause.** Only the gateway that passed a process's reports on called it.

**Fix.** Up to three gateways on other hosts vote, and half of those that answer must get through. The leader would be a simpler judge, but searches don't need its link.

A second attack broke that too. Two new machines behind one firewall vouched for each other, and a cut-off gateway was the only voter. So a process with no replicas needs every vote, and a gateway that reaches no shard has none, and is no spare. The leader had also dropped the verdict from the reports of a process that held nothing yet.

**Test.** `TestAProcesssOwnHostHasNoVoteOnItsReach`, `TestNoSingleGatewayDecidesAProcesssReach`, `TestANewProcessNeedsEveryGatewayThatReachesTheOthers`.

**Cost.** Up to six more calls for each process every 10 seconds, or every second while it is in doubt. Up to 32 gateways call one that has no replicas.
