# Without its record, a named line took another repository's readers

**Found by** reading the fix for [a rename to a line's name](rename-to-a-lines-name.md).

**How it showed.** Between two passes `--data` was lost, a named line's repository was deleted, and another, whose URL had left the list, was renamed to that name. The line's code went to that one's readers.

**Cause.** The server then looked just as if the user had changed the line's URL.

**Fix.** Its [former names](../former-names.md) show that the line's URL had a repository of its own, so the line is refused.

**Tests.** `TestARenameToALinesNameGivesItNoReaders`, "deleted, unlisted, no records".

**Cost.** Without its records, a line that is changed to a URL whose repository was once deleted needs `--repo`.
