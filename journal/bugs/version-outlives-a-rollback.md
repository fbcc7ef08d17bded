# A version could name other settings after a rollback

**How it showed.** The author of [the cursors' fix](cursors-outlive-a-rollback.md) saw it by reading. After old copies of every disk are put back, an `If-Match` of the lost history passed if its name was written at the very same epoch again.

**Cause.** A version is an epoch and a place in its entry, and such a log gives its epochs anew.

**Fix.** An entry has at most 1,000 commands, and a version has 16 bits for the place. So from format 4 on the places begin at a number from the entry's hash. A version is still one number, which grows with each write.
A lost version now passes only if the name is written at the very same epoch again, and then once in 64,512 times. A whole hash would have changed the form of a version, and added 9 bytes to each of 40 million rows.

**Test.** `TestAVersionOfALostHistoryNamesNoOtherState`.

**Cost.** None.
