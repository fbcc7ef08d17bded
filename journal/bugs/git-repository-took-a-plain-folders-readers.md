# A git repository took a plain folder's readers

**Found by** a tester of mirroring.

**How it showed.** A plain folder with readers was removed, and an unrelated git repository at its path was pushed to them.

**Cause.** The proof was the last git commit, and a folder has none.

**Fix.** It must resemble the folder, as after `git init`. That is asked before its first commit too, since the files that tell are gone once it is emptied.

**Tests.** `TestAGitRepositoryInAPlainFoldersPlaceGetsNoReaders`.

**Cost.** Up to 16 requests, once. A bare repository, or a token that can only push, can't give that proof and needs `--repo`.
