# New code at an old path followed the old repository's rename

**Found by** a tester of the fixes to pushing.

**How it showed.** A public repository was retired: its folder was moved, and it was renamed. A plain folder or a shallow clone then took the path, and `spur push` replaced the retired one with it. An empty repository emptied it. 688d9fc made a new, private one.

**Cause.** A rename was followed by the place alone. The later check of the history passes folders, shallow clones, repositories with no commit, and those without readers.

**Fix.** A name that no one gave is taken only if its repository is unused, or the source holds what it has. Otherwise the push is refused, and the hint gives both names.

**Tests.** `TestNewCodeAtAnOldPathFollowsNoRename`, `TestARefilledFolderJoinsNoRepositoryOfAnotherName`.

**Cost.** After a rename, a shallow clone that lacks the indexed commit must give the new name. So must a changed plain folder, if its token can only push. A plain folder has no history, so an unrelated one with half of the same paths still passes; the upgrade steps say so.
