# A gateway that alone was cut off from the leader couldn't write

**How it showed.** It was found by reading, during the fix of [a leader that no gateway reaches](a-blip-published-a-half-staged-push.md). With one gateway's link to the leader cut, that gateway stayed ready and
answered searches, and each of its writes got 503 after 15 s, for as long as the cut lasted.

**Cause.** Only the leader takes a write, and it keeps the lead while any gateway reaches it.

**Fix.** While a gateway's own reports don't reach the leader, it asks the catalogs that refuse a write or a pin to pass that on. They do so only for a leader that has just written an entry, so that an election isn't slowed.
Passing on every refused call would double the calls to a leader that is only slow. Reports aren't passed on, or a leader that no gateway reaches would never give way.

**Test.** `TestAGatewayThatAloneIsCutOffFromTheLeaderStillWrites`.

**Cost.** Three calls in the protocol. Writes wait about 2 s when the cut begins, and then take one more hop. `GET status` and the repair of a tree were left out at first, and are now passed on too.
