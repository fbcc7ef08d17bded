# A branch with a Unicode space in its name was taken for none

**How it showed.** A bare repository with an unborn `HEAD`, and one branch whose name held U+3000, was pushed as having no commits.

**Cause.** Git's output was split with `strings.Fields`, which splits at every Unicode space. Git forbids only ASCII ones in a ref.

**Fix.** `git.Words` splits as git does. It also reads a remote's `HEAD` and `FETCH_HEAD`.

**Test.** `TestABranchMayHaveAnyUnicodeSpaceInItsName`.
