# A fork's change was published if its file had changed on both sides

**Found by** a model that tested the earlier fixes.

**How it showed.** A squash, `cherry-pick --no-commit` or `git am` gave readers a fork's line, if the project had changed another line of that file.

**Cause.** Copies were known only by whole files.

**Fix.** A commit is also a copy if it adds to a file all the lines that an earlier, unproved commit added there. Under 24 bytes count only if it adds no others. That number is a judgement, and wasn't measured. A copy that has been edited in every file still passes.

**Test.** `TestAForksChangeToAFileThatHasMovedOnIsAGuess`.

**Cost.** One more run of git for a commit that `origin` lacks, if unproved commits change its files. One that adds the same lines by chance needs `--repo` until `origin` has it.
