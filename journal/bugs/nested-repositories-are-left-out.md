# A repository inside another, or under a hidden folder, was left out unsaid

**Found by** a tester of the clients.

**How it showed.** `spur push` of a folder found neither, and gave no notice, though the manual said "at any depth". 688d9fc did the same.

**Cause.** The search stopped at a repository, and skipped hidden folders.

**Fix.** Git lists each work tree's untracked files, and the repositories among them are sources. Submodules stay out, as the manual always said.
Those in a hidden or ignored folder stay out too, and `spur push`, `spur up` and `spur sync` now name up to 20. That is narrower than "at any depth", on purpose: such folders hold dependencies (`.build`, `.terraform`), a file server's snapshots and the trash.
Indexing them would have had `--public` publish what was thrown away, and snapshots that expire would have tripped `--max-delete`.
A tester of mirroring then had `--public` publish a private submodule, which a checkout of an older branch had left untracked. So a work tree whose `.git` is a file stays out, and `--public` applies to no nested repository.

**Hidden folders, weighed again.** Promise 92 reads: "`spur push` indexes exactly `HEAD`, or a folder without its ignored files. A new repository is private, and another source changes neither files nor settings."
It says what a repository holds, and nothing of which repositories are found, so a notice in place of a push doesn't narrow it. Every repository that 688d9fc found is still found. Its search passed over hidden folders on purpose, and its manual's "each repository" was wider than that.
Indexing them, always private, was built later, and undone. Two projects that each had `.terraform/modules/vpc` then wanted one name, so the second push was refused: `TestFoldersWithTheSameHiddenDependencyDoNotClash` failed. For ignored folders it also goes against "without its ignored files". Besides, `spur up ~` would have to read every cache in each look, and it pauses twenty times as long as a look takes. A damaged clone in a cache would turn a push that works into one that exits with 2.
So it is a limit, which the manual states. A wanted `.config/editor` is the same input as `.trash/old/repo`, and the test that was marked for the first contradicted the one for the second. It now checks that such a repository is found by its own path.
One case did harm, and is [fixed](hidden-clone-joins-a-plain-folder.md): such a clone was indexed as part of the plain folder above.

**Tests.** `TestWhatLiesInsideAWorkTreeIsNotPublishedWithIt`, `TestARepositoryInsideAnotherStartsPrivate`, `TestRepositoriesAreFoundAtAnyDepth`, `TestARepositoryInAHiddenOrIgnoredFolderIsNamed`, `TestEachRepositoryThatIsLeftOutIsNamedUpToAScreenful`.

**Cost.** A `git ls-files` for each work tree under a folder: in each push and pass, and every 30 s under `spur up`. Once for each command, the hidden and ignored folders are read up to their twentieth repository.
