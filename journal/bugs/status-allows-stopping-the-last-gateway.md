# The status allowed stopping the last gateway

**How it showed.** A model that tested growing a cluster found it. Doing so ended all searches and pushes.

**Cause.** Gateways weren't counted.

**Fix.** The last host with a gateway that the leader hears is needed. At first that counted one that was stopping, or had exited under 3 seconds ago, as a model that attacked the fix showed. Now the status asks each gateway itself.

**Test.** `TestTheLastHostWithAGatewayIsNeeded`, `TestAGatewayThatIsStoppingOrGoneIsNoSpare`.

**Cost.** With one gateway, `needed_hosts` is never empty. A paused gateway delays the status by a second, until the leader drops it.
