# A cursor went on in another history

**How it showed.** An old copy of all of `--data` was put back. A client's second page then showed its repository at another commit than the first, under the same snapshot's name, and wasn't partial. Found by the review of 688d9fc.

**Cause.** Cursors and snapshots named an epoch alone, and a log that is rolled back gives its epochs anew.

**Fix.** Both carry the hash of that entry, and get 410 if the log has another. Tokens that the lost history revoked still work, since nothing that is left knows of that. A version (`ETag`) is still an epoch and a place in its entry, so one of the lost history passes if the same name is written at the very same epoch again.

**Test.** `TestCursorsAndSnapshotsEndWithARollbackOfEverything`.

**Cost.** A snapshot is 17 characters longer, and a cursor 14. Those of an earlier release get 410.

It was timed against 688d9fc with other fixes, in [the row for d2a30ab](../cost-of-the-fixes.md).
