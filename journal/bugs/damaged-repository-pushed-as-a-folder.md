# A damaged repository was pushed as a plain folder

**Found by** the review of 688d9fc.

**How it showed.** A bare mirror lost its empty `refs/` in a copy. Its push replaced the public code with git's own files, and the login in `config`. A work tree without its `.git` published its untracked files.

**Cause.** Whatever lacked one of `HEAD`, `objects` and `refs` was a plain folder, and its place was the same.

**Fix.** Any two of git's parts, told by their content, make a git directory, which git then refuses. A plain folder doesn't replace a commit of git without `--repo`.

**Tests.** `TestWhatIsLeftOfARepositoryIsNoPlainFolder`, `TestAWorkTreeWithoutItsGitFolderIsRefused`.

**Cost.** Five more `stat` calls for each folder of a plain folder. `spur sync DIR` now exits with 2 for such a repository, which it used to pass over.
