# A gateway that stopped answered `searchable: false` early

**How it showed.** A tester of the core stopped a gateway while a push waited. Five seconds later the answer was `searchable: false`, which before 60 s means lost data, and asks for a full push.

**Cause.** Any end of the wait gave that answer.

**Fix.** A wait that the gateway's stop ends gets 503, with the hint that the push has landed. Waiting on would have made each stop take a minute.

**Test.** `TestAWaitThatTheGatewayEndsDoesNotPassForLostData`.

**Cost.** Such a client sees a failure for a push that is safe, and must repeat it.
