# A reused folder went to the repository that `--repo` once made of it

**Found by** a tester of the fixes to pushing.

**How it showed.** A build folder was published once with `--repo`, and refilled with unrelated files. A plain `spur push` replaced the public repository with them. 688d9fc made a new, private one.

**Cause.** The repository was found by its place alone.

**Fix.** That of [the old rename](new-code-follows-an-old-rename.md), with the same limit.

**Tests.** `TestARefilledFolderJoinsNoRepositoryOfAnotherName`.

**Cost.** Up to 16 more requests for such a folder, and a second listing of its files.
