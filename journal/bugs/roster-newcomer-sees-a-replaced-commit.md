# A newcomer to the roster saw a replaced commit

**Found by** a model that tested a record of clients' requests.

**How it showed.** A new account found a secret whose removal had been acknowledged. Another tester saw that a large team's change didn't wait for a refiling.

**Cause.** Only repositories that named the team were embargoed, and large changes had their own list of what to await.

**Fix.** `listsOpened` and `awaitedThrough` serve every change of a team. Off the roster, a user has no rights.

**Test.** `TestANewcomerToTheRosterSeesNoReplacedCommit` and `TestALargeChangeOfATeamWaitsForARefiling`.

**Cost.** It needs format 6.
