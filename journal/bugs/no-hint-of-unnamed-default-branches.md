# `branch:main` had no hint of default branches with no name

**Found by** a model that tested upgrades.

**How it showed.** A repository that only an old hook or a program pushes has no name for its default branch. `branch:main` left it out in silence.

**Cause.** The catalog finds default branches by a table of their names, which lacks these.

**Fix.** If a query selects a default branch by name, or asks for `main` or `master`, the catalog looks for one with none, and the hint names it. It passes those that the query selects, and reads about 1,000 others that the caller can read. Plain folders don't count.
A table of all such repositories would be exact, but the upgrade would have to write a row for each of them. So where it gives up, a hint says what a name leaves out, and names no repository. A first version counted the selected ones too, and gave up in silence.

**Test.** `TestABranchsNameTellsOfDefaultBranchesThatHaveNone` and `TestADefaultBranchWithNoNameIsToldOfPastManyOthers`.

**Cost.** Up to 8 ms of counted work for such a query, which it is charged for.
