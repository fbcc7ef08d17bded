# A large removal from a team waited 10 seconds, and said `pending`

**How it showed.** Found by a tester of the order of writes. It came with [rosters](../rosters.md). With a push pending, a `PATCH` that removed over 1,024 members waited for it, if it was a retry or the team was written meanwhile. The removal itself held at once.

**Cause.** The switch of rosters couldn't tell it from a `PUT`, which may add members.

**Fix.** The gateway marks it as a removal. It lands only if the team is as it was last read, so it can add nobody.

**Test.** `TestALargeRemovalFromATeamWaitsForNoPush`.

**Cost.** None.
