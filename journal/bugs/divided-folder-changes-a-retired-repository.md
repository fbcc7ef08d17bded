# An unrelated folder with a clone in it made a retired repository private

**Found by** a tester of the clients. It came with [the mark of a divided folder](divided-folder-is-pushed-whole-again.md).

**How it showed.** A folder's repository was renamed, and another folder took the path. `spur push --public=false` of that closed the old repository, and marked it as divided.

**Cause.** A divided folder was excused from proving that it is the same, since it sends no files. But it changes settings.

**Fix.** The exception is gone. The refusal gives a divided folder's hint, since `--repo` would send its clones too.

**Test.** `TestADividedFolderAtAnOldPathChangesNoRetiredRepository`.

**Cost.** A renamed folder that is divided and has lost its likeness exits with 2, and `spur repo set` must close it.
