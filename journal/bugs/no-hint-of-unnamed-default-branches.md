# `branch:main` had no hint of default branches with no name

**Found by** a model that tested upgrades.

**How it showed.** A repository that only an old hook or a program pushes has no name for its default branch. `branch:main` left it out in silence.

**Cause.** The catalog finds default branches by a table of their names, which lacks these.

**Fix.** If a query selects a default branch by name, or asks for `main` or `master`, the catalog looks for one with none, and the hint names it. It tries the first 1,000 repositories in scope that the caller can read. Plain folders don't count.
A table of all such repositories would be exact, but the upgrade would have to write a row for each of them. So one that lies past the first 1,000 gets its hint only under `org:` or `repo:`.

**Test.** `TestABranchsNameTellsOfDefaultBranchesThatHaveNone`.

**Cost.** Up to 1,000 rows for such a query, which it is charged for.
