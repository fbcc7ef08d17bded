# A hint told a former reader which refs a repository had

**How it showed.** An independent check of the promises found it, before any release. Someone who had lost access to a repository searched with an older snapshot and `ref:GUESS`. The answer had no result either way, but said that the ref isn't indexed only if the guess was wrong. Globs made that a way to list the names.

**Cause.** The catalog selects what the caller could read at the snapshot, because that still ranks shared files. It took the same set to decide which terms name nothing.

**Fix.** A term counts as found only for a ref that the caller can still read. `TestALostRepositorysRefsLookAbsentAtAnOldSnapshot` shows it.

**Cost.** Two reads of the access table for each match of a name.
