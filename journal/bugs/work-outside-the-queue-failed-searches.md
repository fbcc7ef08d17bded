# Work outside the queue failed searches

**How it showed.** One caller failed most of another's searches by flooding `readable` or `/mcp`, or by sending a regex that takes 100 ms to parse with a made-up token. The review of 688d9fc found it.

**Cause.** Those routes passed no queue, and `/mcp` built a server for each request. A token that the gateway hadn't seen skipped the queue, and its query was parsed before it was checked.

**Fix.** [The door](../one-door.md) gives every route a turn, and checks a new token first. A costly parse is a step of its own, priced from the query's text. The MCP server is built once.

**Test.** `TestEveryRouteChargesACallerWhoCannotWrite` and `TestLittleLocalWorkIsInFlightAndNoFloodKeepsACheapStepOut`.

**Cost.** The first request with a token makes one more call to the catalog, on each gateway.

It was timed against 688d9fc with other fixes, in [the row for d2a30ab](../cost-of-the-fixes.md).
