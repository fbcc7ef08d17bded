# Main named the wrong commit

**Found by** a model that tested pushing and mirroring.

**How it showed.** `branch:main` showed a detached commit, and omitted upgraded repositories.

**Cause.** The client held the name back, and the catalog kept the last.

**Fix.** It always sends the name, or `HEAD`.

**Test.** `TestTheDefaultBranchIsNamedAndPushedOnce`.

**Cost.** Not measured.
