# The only admin token outlived its line

**Found by** the review of 688d9fc.

**How it showed.** With the only token commented out, it went on working, and the log had one warning.

**Cause.** A file with no token was taken for one that is being written.

**Fix.** With none at two readings in a row, all end.

**Tests.** `TestTheOnlyAdminTokenEndsOnceItIsTakenOutOfItsFile`.

**Cost.** A file that is left empty for over 2 seconds can lock the admin out until it is filled.
