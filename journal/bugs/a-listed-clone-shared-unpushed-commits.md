# A clone that a list named gave a later reader its unpushed commits

**How it showed.** A model that tested syncs and clones put a clone's path in a sync's list, and then granted the repository. The reader found an unpushed commit and a local branch.

**Cause.** Only `spur push` marked what it couldn't vouch for, and a commit with no mark was readable.

**Fix.** [The default is no](../evidence-for-readers.md). The reproducer now expects the reader's answer to be empty, with the reason `withheld`.

**Cost.** Such a clone needs `--trust-source` before readers get any of it.

**Tests.** `TestReadersGetNoCommitForWhichNothingVouches`, `TestALaterReaderGetsNoForkThatAPrivateMirrorHasFollowed`.
