# A repository inside another, or under a hidden folder, was left out unsaid

**Found by** a tester of the clients.

**How it showed.** `spur push` of a folder found neither, and gave no notice, though the manual said "at any depth". 688d9fc did the same.

**Cause.** The search stopped at a repository, and skipped hidden folders.

**Fix.** Git lists each work tree's untracked files, and the repositories among them are sources. Submodules stay out, as the manual always said.
Those in a hidden or ignored folder stay out too, and `spur push`, `spur up` and `spur sync` now name one. That is narrower than "at any depth", on purpose: such folders hold dependencies (`.build`, `.terraform`), a file server's snapshots and the trash.
Indexing them would have had `--public` publish what was thrown away, and snapshots that expire would have tripped `--max-delete`.
A tester of mirroring then had `--public` publish a private submodule, which a checkout of an older branch had left untracked. So a work tree whose `.git` is a file stays out, and `--public` applies to no nested repository.

**Tests.** `TestWhatLiesInsideAWorkTreeIsNotPublishedWithIt`, `TestARepositoryInsideAnotherStartsPrivate`, `TestRepositoriesAreFoundAtAnyDepth`, `TestARepositoryInAHiddenOrIgnoredFolderIsNamed`.

**Cost.** A `git ls-files` for each work tree under a folder: in each push and pass, and every 30 s under `spur up`. Once for each command, the hidden and ignored folders are read up to their first repository.
