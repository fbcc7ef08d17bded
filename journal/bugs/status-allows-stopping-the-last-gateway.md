# The status allowed stopping the last gateway

**How it showed.** A model that tested growing a cluster found it. Doing so ended all searches and pushes.

**Cause.** Gateways weren't counted.

**Fix.** The last host with a gateway that the leader hears is needed. The leader still counts one that is stopping, or that died under 3 seconds ago.

**Test.** `TestTheLastHostWithAGatewayIsNeeded`.

**Cost.** With one gateway, `needed_hosts` is never empty.
