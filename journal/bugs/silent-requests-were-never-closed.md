# Silent requests were never closed

**How it showed.** 163 requests with no token announced a body and sent none. They held all of the gateway's memory for searches, and everyone got 429 for as long as they stayed.
A stalled body to `/mcp`, to `/` or of a refused request was never closed either. The review of 688d9fc found it.

**Cause.** Only a handler that read its body set a deadline. net/http reads an unread body before the answer's first byte, with no deadline, and by then the request had its memory.

**Fix.** [The door](../one-door.md) sets both deadlines for every request, and reads every body but a push's before the handler runs.

**Test.** `TestEveryRouteClosesARequestWhoseBodyStalls`, which lists the routes from the router.

**Cost.** None seen.

It was timed against 688d9fc with other fixes, in [the row for d2a30ab](../cost-of-the-fixes.md).
