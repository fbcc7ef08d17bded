# One gateway decided whether a process could be called

**How it showed.** A model that attacked [the first fix](replicas-move-to-unreachable-machines.md) found it twice. A machine behind a firewall passed if it had a gateway of its own, and shards went missing. And one gateway that could call nobody made healthy machines count as unreachable, so a drain hung.

**Cause.** Only the gateway that passed a process's reports on called it.

**Fix.** Up to three gateways on other hosts vote, and half of those that answer must get through. The leader would be a simpler judge, but searches don't need its link.

**Test.** `TestAProcesssOwnHostHasNoVoteOnItsReach`, `TestNoSingleGatewayDecidesAProcesssReach`.

**Cost.** Up to six more calls for each process every 10 seconds, or every second while it is in doubt. Machines that are behind one firewall with most gateways still vouch for each other.
