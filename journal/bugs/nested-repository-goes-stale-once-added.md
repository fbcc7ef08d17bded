# A nested repository went stale once the outer one had added it

**Found by** a tester of the clients. 688d9fc didn't update it either.

**How it showed.** `git add -A` in a work tree recorded the clone inside it. From then on `spur push` and `spur sync` of the folder above exited with 0 and never mentioned the clone. `--public=false` left it public.

**Cause.** Only untracked files were searched for repositories. And nothing compared what a push had found with what the server has from under its folder.

**Fix.** A tracked repository that has its own `.git` folder counts as an untracked one does. That needs no record, so it holds for every command and token.
A real submodule, an ignored clone or a folder in a new work tree is still left out. If the server has a repository from it, `spur push` names it, and `--public=false` closes it. `spur up` and `spur sync` warn.
Going on pushing those was weighed and dropped: ignoring a clone is how a user keeps it out, so its readers must get nothing new.

**Tests.** `TestANestedRepositoryIsStillPushedOnceTheOuterOneHasAddedIt`, `TestWhatTheServerHasAndAPushLeavesOutIsNamedAndCanBeClosed`, `TestAFollowerSaysOnceThatARepositoryIsNowLeftOut`, `TestANestedRepositoryGoesStaleOnlyWithAWarning`, `TestClosingAFolderReachesWhatItLeavesOut`.
The submodule in `TestRepositoriesAreFoundAtAnyDepth` was such an added clone, and now has its git directory elsewhere, as a real one has.

**Missed at first.** `spur sync` went on warning after the deletion that it advised. It now warns only while the server has the repository.

**Still open.** After `git init` in the pushed folder itself, its clones aren't named or closed: `TestTheClonesOfAFolderThatHasBecomeAWorkTreeAreNamed` is marked. No fix was built. That push looks like any of one work tree,
so each of those would have to read the server's list, and `--public=false` on one repository would close the submodules that were opened on their own.

**Cost.** A second `git ls-files` for each work tree under a folder. A submodule that has its own `.git` folder is now indexed, private. A token that can only push can't list what is left out.
