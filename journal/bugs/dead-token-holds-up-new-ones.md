# A client that kept trying a dead token got valid ones refused

**How it showed.** Found by a tester of the gateway's queue. With 4,500 connections that repeated a revoked token, others at that address got 429 on their first request, 10 times in 22.
And with the catalog paused, a new token's search got its 503 after 2 s, whatever its timeout.

**Cause.** [The door](../one-door.md) checks all unknown tokens of an address in one line, and a dead token was unknown every time. That check had a fixed 2 s.

**Two partial fixes, since removed.** Tokens that had been refused got a second line of their address. Then new tokens got a stamp, a signature by the cluster secret, and stamped ones a third line.
That left out tokens from an earlier release, or from before a rotation of the secret.

**Fix.** The check has no line. One call to the catalog is under way at a time, and all the tokens that arrive meanwhile share the next, up to 4,096. So a flood takes one call's worth of the catalog, and a valid token waits for two calls.
We had rejected this for letting a flood in without a turn. The turn now comes after the check: a token that isn't valid waits in its address's line for its 401.
That 401 at first rested on the shared call alone, which also answers while [the log may be an old copy](rollback-stays-hidden.md), so a newer session would have been signed out. A test of that state found it, and the refusal now comes from the usual check.
A request waits for the check as long as its search would for the catalog, unless its body is over 16 KiB or of unknown length.

**Test.** `TestATokenBehindThousandsOfOthersWaitsForTwoCalls`, `TestOnlyTokensThatAreRefusedWaitForATurnOfTheirAddress`, `TestAFloodOfMadeUpTokensHoldsUpNoNewToken`, `TestALogThatMayBeAnOldCopyCallsNoTokenUnknown`, `TestAFloodWithARefusedTokenHoldsUpNoNewToken` and `TestTheCheckOfANewTokenKeepsToTheSearchsTimeout`.

**Cost.** A token's first request to a gateway may wait for another's check, which is one more round trip to the catalog.
