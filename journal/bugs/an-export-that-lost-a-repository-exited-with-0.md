# An export that lost a repository exited with 0

**Found by** a model that tested the clients.

**How it showed.** A reader was removed during `spur export`. It gave 10 of 700 files and `access_lost`, and exited with 0. Its help promises 2, and CSV has no other sign of a gap.

**Cause.** The reason was new, and the list of those that decide the exit status lacked it.

**Fix.** It is on that list, which searches, counts and exports share.

**Test.** `TestAnExportWithAGapExitsWith2`.

**Cost.** None.
