# An interrupted recovery left a poorer seed in force

**Found by** a model that tested [the earlier fix](recoveries-at-once-lost-writes.md).

**How it showed.** Two runs of `spur recover` overlapped, and the one with no disk was interrupted as it stored its seed. The cluster started without a write that the other machine's disk had, even if the interrupted run was made again.

**Cause.** A run stored its seed first, and withdrew it afterwards if it had overlapped. The seed with the later epoch won, and a later run saw only that one.

**Fix.** [A run claims its epochs first](../a-recovery-decides-once.md#two-deciders), and a run that sees a claim goes a whole gap past it. Every run stores its disks before that, so a later one has them.

**Test.** `TestAnOverlappingRecoveryThatIsInterruptedLosesNoWrite` lets the other run happen before each request in turn. `TestOfTwoRunsThatChooseDifferentCopiesTheLastToSucceedStands` does so with opposite choices.

**Cost.** One more upload of the catalog, and four more listings of the archive.
