# A restore overwrote an older backup

**How it showed.** `spur recover --from` named an older backup of the same cluster as `--store` by mistake. That backup was replaced and pruned. Found by the review of 688d9fc.

**Cause.** A restore copied by the rules of a backup, which takes any earlier backup of its cluster.

**Fix.** A restore leaves marks of its own, so that it can go on after it was cut short. It refuses any other store that isn't empty, and a backup refuses a restore's.

**Test.** `TestARestoreTakesOnlyAnEmptyStoreOrItsOwnBeginning`.

**Cost.** A restore that an earlier release began can't be resumed.
