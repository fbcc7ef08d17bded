# One odd tree stopped a history for good, and one killed git for an hour

**How it showed.** A model that tested histories and watches pushed a tree whose entries were out of git's order, and killed one `git diff-tree` under a sync.

**Cause.** Git prints a removal and an addition of one path for such a tree, and both were sent. Any failure of git counted as a clone that lacks objects.

**Fix.** A path's changes in one commit become one patch, or none, and don't date the file. A clone is incomplete only if git names an object. Any other failure is tried again at the next pass.

**Test.** `TestATreeThatIsOutOfOrderChangesNothing`, `TestAKilledGitDoesNotCallTheCloneIncomplete`.

**Cost.** A history whose git always dies is tried at every pass.
