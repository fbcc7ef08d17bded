# The admin token went to whatever took the gateway's port

**How it showed.** Found by the review of 688d9fc. Under `spur up` the gateway died, another program listened on its port, and `spur search` sent it the admin token. With `--listen NAME:PORT`, a proxy got it too.

**Cause.** Only the gateway held the port, while the note that commands trust lasted as long as `spur up`.

**Fix.** `spur up` listens, and the gateway inherits the socket. Between two gateways the supervisor closes each connection, so no caller waits. Commands dial the socket's own IP address, through no proxy.

**Test.** `TestThePortStaysTakenWhileTheGatewayIsDown`.

**Cost.** While the gateway is down, a caller's connection is closed and no longer refused.
