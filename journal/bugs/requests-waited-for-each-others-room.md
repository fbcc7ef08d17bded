# Requests waited for each other's room

**How it showed.** Found by a tester of the core. On an idle gateway, four removals of 1,100 members with chunked bodies waited 15 s, and three then got 429. So did a few of 48 calls of `list_repos` at once. The last release had neither fault.

**Cause.** A request held some of [the door's](../one-door.md) memory while it waited for more in the same share: a body's and then a whole team's, or a tool call's and then that of the list which it reads. Enough of them filled the share with their first parts.

**Fix.** A request takes all that it needs of a room at once: its body's and its route's together. A tool's own requests use the tool call's. A chunked body gives back what it didn't need once it has come.
Only the decoded body tells whether a change needs a whole team, so teams have a room of their own, which is taken last and with no turn held.

**Test.** `TestLongChangesOfTeamsDoNotWaitForEachOthersRoom`, `TestToolCallsDoNotWaitForEachOthersRoom` and `TestAChunkedBodyKeepsOnlyTheRoomThatItNeeds`.

**Cost.** Whole teams no longer count against the writers' room, so a gateway may hold 192 MiB more at worst.
