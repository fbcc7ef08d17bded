# A child of `spur up` couldn't restart while something held its port

**How it showed.** The catalog was killed, and another program listened on its port before it was back. It then failed at each start, and searches with it, until that program ended.

**Cause.** `spur up` reserves each port with a socket that never listens. That keeps outgoing connections off it, but not a listener that asks for this very port.

**Fix.** When a child fails and one of its ports is in use, `spur up` picks another and restarts all children, whose command lines have the address. The web page's address stays.
Handing every child its listening sockets would prevent the loss, but a child that is starting would then take calls and leave them unanswered, where today its callers are refused and go elsewhere.

**Test.** `TestAChildWhosePortIsTakenGetsAnother`, for each role.

**Cost.** That case is now one restart of the cluster. The peer ports of three etcd members still can't move, since they are part of each member's identity.
