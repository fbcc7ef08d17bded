# A URL with a user's name and no password failed

**Found by** a tester of the clients.

**How it showed.** `https://bot@host/…` with a credential helper worked in git, and not in `spur sync`.

**Cause.** Any login in a URL switched the user's helpers off, and an empty password was sent.

**Fix.** Sync's own helper asks the user's for the password. It doesn't let them store anything, since the name may be a token.

**Tests.** `TestAUserWithoutAPasswordGetsItFromGitsHelper`.

**Cost.** None.
