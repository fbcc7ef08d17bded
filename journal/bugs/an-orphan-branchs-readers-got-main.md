# The readers of an orphan branch got its origin's private main

**How it showed.** A second reader published a cleaned orphan branch of a private project with `spur push --public --repo`. The next plain push gave everyone the origin's `main`, which had never been indexed.

**Cause.** A clone that held both the indexed commit and the offered one counted as having been through a rewrite. Any clone with two unrelated branches holds both.

**Fix.** That exception covers only a new commit of the indexed branch. Any other ref must share history with the indexed commit, as the manual says.

**Test.** `TestReadersOfAnOrphanBranchDoNotGetTheRestOfItsOrigin`.

**Cost.** A push while an orphan branch such as `gh-pages` is checked out needs `--repo`. A cleaned branch that does share history with its origin is still replaced by what the origin lists, unless the source is trusted.
