# A refill made shards missing

**How it showed.** Found by a tester of operations. While a repository of 150 MB was healed from folders that had been set aside, searches of healthy repositories lacked its shard for 12 s.

**Cause.** [A refill](a-returning-replica-healed-nothing.md) only names its content, so staging ended at once and it was published. Both replicas then indexed the content inside that step of the log, and after 4 s searches went on without them.

**Fix.** A replica borrows content as the last part of staging, so only the refill waits for it.

The same tester then showed it with the content on only one replica, and 600 MB of it. The twin that lacked it had nothing to do and counted as staged, so the refill was published after 30 s.
A replica now reports the pushes whose content it lacks, and doesn't count while a twin is at work on them. A folder that can't be listed is passed over, where it would have been tried for ever.

**Test.** `TestAPushIsStagedOnlyOnceItHasBorrowedItsContent`, `TestAReplicaSaysThatItLacksAPushsContent` and `TestAPushWaitsForTheOnlyTwinThatCanBorrowItsContent`.

**Cost.** A push whose content comes with an earlier one that is still being staged looks in those folders in vain, if there are any.
