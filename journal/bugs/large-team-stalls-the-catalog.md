# Replacing a large team stalled all writes, and could take 4 GB in every catalog

**How it showed.** Found by the review of 688d9fc. It was found twice. Replacing 200,000 members held up every other write for 4 to 15 seconds. With a long name for the team, the entry took 4 GB, and again at each restart.

**Cause.** The members came in drafts, but one entry then wrote four rows for each who joined or left, each with both names in its key.

**Fix.** A large change is written as a new roster under a short name, 1,024 members in a command, and one short command puts it in force. See [the decision](../rosters.md). An entry of an earlier release still folds as it did.

**Test.** `TestReplacingALargeTeamTakesOnlyShortEntries`, `TestTeamsFollowAModelThroughDraftsAndSweeps` and `TestALargeChangeOfATeamIsSentInShortCommandsAndUndoesNoOther`.

**Cost.** A search reads one more row for each of its caller's teams. A large `PUT` writes every member again, even if few have changed. Log format 4.

It was timed against 688d9fc with other fixes, in [the row for d2a30ab](../cost-of-the-fixes.md).
