# A version may name other settings after a rollback

**How it showed.** The author of [the cursors' fix](bug-cursors-outlive-a-rollback.md) saw it by reading. After old copies of every disk are put back, an `If-Match` of the lost history passes if its name is written at the very same epoch again.

**Cause.** A version is an epoch and a place in its entry, and such a log gives its epochs anew.

**Fix.** None: **this is still open.** The fold stores a version as one number, and orders writes by it. A hash beside it changes the log's format and the form of a version, and was not tried.

**Test.** `TestAVersionOfALostHistoryNamesNoOtherState` is marked as a known bug.

**Cost.** None.
