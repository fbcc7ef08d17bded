# While a list was absent, nothing turned private

**Found by** a tester of the clients.

**How it showed.** With one list on a volume that wasn't mounted, `spur sync` exited at once, and remotes of every list that had closed stayed public. So they did while a record was damaged.

**Cause.** An absent path failed while the arguments were read, before the step that closes remotes for a mirror that can't start.

**Fix.** It is a source that can't be read, like a list with a bad line, also if its path has `@` or `:`. And that step now follows every failure of the start.

**Tests.** `TestWhatClosesTurnsPrivateWhileAListIsAbsent`, `TestWhatClosesTurnsPrivateWhileARecordIsDamaged`.

**Cost.** A mistyped path reads the server's list before its error, and leaves an empty folder under `--data`.
