# A work tree in which git hung stopped `spur push` and a sync

**How it showed.** A model that audited the stated limits listed it. A named pipe as a work tree's index shows it.

**Cause.** Only [`spur up`](a-hung-work-tree-stopped-discovery.md) gave up on the search for repositories inside a work tree.

**Fix.** Every search does, after two minutes. The push then sends all else, and fails with that path. A mount that hangs before git starts still holds it.

**Cost.** The repositories inside a work tree that takes longer to read need their own paths.

**Test.** `TestOneSearchGivesUpOnAWorkTreeInWhichGitHangs`.
