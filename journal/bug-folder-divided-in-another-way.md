# A folder was divided in another way than the server had it

**Found by** a tester of the clients.

**How it showed.** A work tree that had lost its `.git` was pushed as part of the folder above, or as the folders below, with its untracked files, and public under `--public`.
Once a repository lay under a plain folder, `spur push --public=false` exited with 0 and left the folder's own repository public. A folder that had become empty kept its files.

**Cause.** Only the disk decided which folders are sources. `spur up` then corrected two cases by the server's list, and `spur push` none.

**Fix.** Both divide a folder by one rule: what the server has from a folder stays one source. A former git repository is thus refused, wherever it lies. The corrections of `spur up` are gone.
A token that can only push can't list the server, so for it the rule covers only the paths that are given.

**Tests.** `TestAWorkTreeWithoutItsGitFolderIsPushedUnderNoOtherName`, `TestAPlainFolderKeepsItsRepositoryOnceItHoldsAGitOne`, `TestAPlainFolderThatHasBecomeEmptyIsEmptied`.

**Cost.** `spur push` of a folder that is no git repository, without `--repo`, reads the server's list.
