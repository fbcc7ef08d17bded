# After `git init`, any repository got a plain folder's readers

**Found by** a tester of the clients.

**How it showed.** A push between `git init` and the first commit emptied the folder's repository. An unrelated one at that path was then pushed to its readers.

**Cause.** A plain folder has no commit to note when it is emptied, so nothing was left to compare with.

**Fix.** If anyone can read it, it keeps the folder's files until the first commit, and the push says so.

**Tests.** `TestAGitRepositoryInAPlainFoldersPlaceGetsNoReaders`.

**Cost.** Such a push exits with 2.
