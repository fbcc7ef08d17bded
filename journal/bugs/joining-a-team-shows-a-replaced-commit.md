# Someone who joined a team read a secret whose removal was acknowledged

**How it showed.** Found by the review of 688d9fc. The manual admitted it. A push removed a secret, and was acknowledged. Bob then joined a team that read the repository, and found the secret. Had he been added by name, he would have waited.

**Cause.** Only a change of settings began an embargo.

**Fix.** Joining begins one on each of the team's repositories that has a pending push. They are found in memory, by their reader lists. A stream of new members shares one embargo for each push, or a backlog would have made a row for each member and repository.
The checker now counts a team as it does settings, and its starved load sometimes changes only the team. It then found the bug in the record that the first release stored as a fixture.

**Test.** `TestSomeoneWhoJoinsATeamWaitsForItsPendingPushes` and `TestNewMembersShareAnEmbargoUnlessTheyHaveLeftSinceItBegan`.

**Cost.** A join looks at each repository that has a pending push. Log format 4.

It was timed against 688d9fc with other fixes, in [the row for d2a30ab](../cost-of-the-fixes.md).
