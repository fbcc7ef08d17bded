# spur up stopped following after its token was rotated

**Found by** the review of 688d9fc.

**How it showed.** No commit was indexed until a restart.

**Cause.** It read the admin token once.

**Fix.** It reads the file for each request, and so do commands that use the running `spur up`.

**Tests.** `TestUpGoesOnFollowingWithANewAdminToken`.

**Cost.** One small read for each request.
