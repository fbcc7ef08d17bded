# spur up trusted its own memory

**Found by** the review of 688d9fc.

**How it showed.** A branch was checked out, pushed by hand and left again between two looks. The index stayed at that branch.

**Cause.** `HEAD` was compared with the last own push, and never with the server.

**Fix.** Every 30 s it reads the server's list, in place of the status that it read for damage.

**Tests.** `TestAnothersPushIsPutRight`.

**Cost.** A request for each 1,000 repositories, twice a minute.
