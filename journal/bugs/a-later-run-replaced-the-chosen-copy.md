# A later run of a recovery replaced the copy that a disk had chosen

**Found by** a model that tested [the earlier fix](a-recovery-kept-the-other-copy.md).

**How it showed.** Two copies of a cluster shared a store, and only one had written there. `spur recover` on the other's machine kept that copy. The same command on its next machine, which had no catalog, then kept the first.

**Cause.** Each run decided alone. The second saw one history in the store, so its choice was no guess, and it was longer.

**Fix.** [A recovery gathers every disk, and decides once.](../a-recovery-decides-once.md) The first run's disk is in the store, so the second sees both histories. Either run refuses without `--keep`.

**Test.** `TestARecoveryKeepsADisksCopyThoughOnlyTheOtherReachedTheStore`, and `TestTwoCopiesThatStartTogetherDeleteNothing` on real processes.

**Cost.** An operator must name the copy to keep.
