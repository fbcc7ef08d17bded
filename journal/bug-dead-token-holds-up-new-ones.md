# A client that kept trying a dead token got valid ones refused

**How it showed.** Found by a tester of the gateway's queue. With 4,500 connections that repeated a revoked token, others at that address got 429 on their first request, 10 times in 22.
And with the catalog paused, a new token's search got its 503 after 2 s, whatever its timeout.

**Cause.** [The door](one-door.md) checks all unknown tokens of an address in one line, and a dead token was unknown every time. That check had a fixed 2 s.

**Fix.** Tokens that were refused wait in a second line of their address. A line for each would give a share to every token that is made up. The check gets the time that the search would give the catalog, unless the request's body is over 16 KiB or of unknown length.

That left a flood in which each token is new, since nothing but the catalog told those from a valid one. Tokens and cookies now end with a stamp, 80 bits of a signature by the cluster secret, and stamped ones have a third line.
The stamp gives no rights. Checking all waiting tokens in one call to the catalog would have covered unstamped ones too, but it lets a flood into the catalog without a turn, and was not built.
**This is still open** for a token from an earlier release, or from before a rotation of the secret, which shares the line of made-up ones, for its first request to each gateway.

**Test.** `TestAFloodWithARefusedTokenHoldsUpNoNewToken` and `TestTheCheckOfANewTokenKeepsToTheSearchsTimeout`. `TestAFloodOfMadeUpTokensHoldsUpNoNewToken` has forged stamps. `TestAFloodOfMadeUpTokensHoldsUpNoTokenOfAnEarlierRelease` is marked as a known bug.

**Cost.** A gateway keeps up to 100,000 more hashes. A token is 16 characters longer.
