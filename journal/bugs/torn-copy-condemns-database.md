# A slow checkpoint condemned a good database

**Found by** the review of 688d9fc.

**How it showed.** A checkpoint's copy of Pebble's write-ahead log was held up just past the last entry, while more were written. The copy failed its checks, and the leader discarded its database.

**Cause.** The log's file is reused, so the copy got stale bytes and then newer ones, which Pebble takes for corruption.

**Fix.** The copy is taken up to four times. Real damage is in every one. Keeping entries out meanwhile would make searches wait for the disk.

**Tests.** `TestATornCopyIsTakenAgainBeforeTheDatabaseIsBlamed`.

**Cost.** Real damage is found three copies later.
