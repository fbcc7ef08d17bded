# A rename gave one repository's readers to another's code

**Found by** a tester of mirroring.

**How it showed.** A list's line gave a name. The admin freed it, and renamed another mirrored repository to it. The next pass pushed the line's code into that one.

**Cause.** The comparison, itself a fix, took any repository under a line's name for one whose line had had another URL.

**Fix.** That holds only if the repository's own URL is no longer listed, the line's URL has no repository, and the records don't know better. A record now keeps the URL that its line had, so a restore still heals. Dropping the rule would have emptied a repository whose URL changed after `--data` was lost.
What remains: with no records, a line whose repository was deleted, and an unlisted repository with files that is renamed to its name, look just like a changed URL.

**Tests.** `TestARenameToALinesNameGivesItNoReaders`, `TestALineKeepsItsNewURL`.

**Cost.** With no records, a new URL can't take over an emptied repository without `--repo`.
