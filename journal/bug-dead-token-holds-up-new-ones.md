# A client that kept trying a dead token got valid ones refused

**How it showed.** Found by a tester of the gateway's queue. With 4,500 connections that repeated a revoked token, others at that address got 429 on their first request, 10 times in 22.
And with the catalog paused, a new token's search got its 503 after 2 s, whatever its timeout.

**Cause.** [The door](one-door.md) checks all unknown tokens of an address in one line, and a dead token was unknown every time. That check had a fixed 2 s.

**Fix.** Tokens that were refused wait in a second line of their address. A line for each would give a share to every token that is made up. The check gets the time that the search would give the catalog, unless the request's body is over 16 KiB or of unknown length.

**This is still open** for a flood in which each token is new, since nothing but the catalog tells those from a valid one.

**Test.** `TestAFloodWithARefusedTokenHoldsUpNoNewToken` and `TestTheCheckOfANewTokenKeepsToTheSearchsTimeout`. `TestAFloodOfMadeUpTokensHoldsUpNoNewToken` is marked as a known bug.

**Cost.** A gateway keeps up to 100,000 more hashes.
