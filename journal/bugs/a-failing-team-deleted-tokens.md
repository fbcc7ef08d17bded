# A team that kept failing cost its members their tokens

**How it showed.** A model that checked the shares of permissions read that a team or repository which fails in three passes deletes the tokens of those who read nothing else.

**Cause.** Where a host has no list of accounts, they are known only from their grants. Only a failing organisation counted as hiding some.

**Fix.** Any part that fails does.

**Cost.** While a part keeps failing, no one's tokens are deleted for leaving. They still get 401.

**Tests.** `TestATeamThatKeepsFailingCostsNoOneTheirTokens`.
