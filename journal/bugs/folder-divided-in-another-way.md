# A folder was divided in another way than the server had it

**Found by** a tester of the clients.

**How it showed.** A work tree that had lost its `.git` was pushed as part of the folder above, or as the folders below, with its untracked files, and public under `--public`.
Once a repository lay under a plain folder, `spur push --public=false` exited with 0 and left the folder's own repository public. A folder that had become empty kept its files.

**Cause.** Only the disk decided which folders are sources. `spur up` then corrected two cases by the server's list, and `spur push` none.

**Fix.** Both divide a folder by one rule: what the server has from a folder stays one source. A former git repository is thus refused, wherever it lies. The repositories inside it are pushed, private. The corrections of `spur up` are gone.
A token that can only push can't list the server, so for it the rule covers only the paths that are given.

The first version also had `spur push` keep a known folder whole once it held repositories. A tester of mirroring showed that this was worse than the bug: it revived a public repository that 688d9fc had long left behind, with loose files and private folders,
and under `--public` it published one that `--repo` had made. It also took in clones in hidden folders. Now that push is refused, after `--public=false` has had its effect.
`spur up` keeps such a folder whole only if [it was following it](up-revives-a-divided-folder.md) when they appeared, and says so in the commit, which ends in `+beside`.

**Tests.** `TestAFolderThatAnEarlierReleaseDividedIsNotTakenWholeAgain`, `TestAWorkTreeWithoutItsGitFolderIsPushedUnderNoOtherName`, `TestAPlainFoldersRepositoryIsNotPassedOverOnceItHoldsAGitOne`, `TestAPlainFolderThatHasBecomeEmptyIsEmptied`.

**Cost.** `spur push` of a folder that is no git repository, without `--repo`, reads the server's list.
