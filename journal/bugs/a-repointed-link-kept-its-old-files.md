# A shared folder keeps its old files once its link leads elsewhere

This bug is open.

**Found by** a model that tested `spur up` on real processes.

**How it shows.** A deploy points a shared plain folder's link at a release that lacks a secret. Readers still find it, in an answer that is called stale.

**Cause.** Old text is withdrawn only from a repository of the very same folder.

**Attempt.** We also withdrew it from that of the folder which [the link is known to have left](a-repointed-link-was-forgotten.md). The bug's test passed. But a tester pointed a link from a public handbook at another project. The handbook was untouched on disk, and lost all its files in 15 s, and again after each acknowledged push by its own path. A link that moves doesn't show that its old folder is out of use, so we undid it.

**Test.** `TestAFileThatALinksNewFolderLacksIsWithdrawn` is marked.
