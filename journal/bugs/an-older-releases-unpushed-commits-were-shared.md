# Unpushed commits that an older release had indexed reached a later reader

**How it showed.** A model that audited the stated limits pushed a private clone with 5d20ddae, upgraded, and granted it. The reader found an unpushed commit.

**Cause.** That release left no mark, and a commit with no mark was readable.

**Fix.** After the upgrade, a private repository's commits [have no evidence](../evidence-for-readers.md).

**Cost.** Readers of a repository that is shared later wait for one push or pass.

**Tests.** `TestAnUpgradeLeavesSharedCommitsReadableAndPrivateOnesWithNoEvidence`, `TestAPassVouchesForWhatAnUpgradeLeavesWithNoEvidence`, `TestAFollowerVouchesForWhatAnUpgradeLeavesWithNoEvidence`.
