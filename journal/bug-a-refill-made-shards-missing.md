# A refill made shards missing

**How it showed.** Found by a tester of operations. While a repository of 150 MB was healed from folders that had been set aside, searches of healthy repositories lacked its shard for 12 s.

**Cause.** [A refill](bug-a-returning-replica-healed-nothing.md) only names its content, so staging ended at once and it was published. Both replicas then indexed the content inside that step of the log, and after 4 s searches went on without them.

**Fix.** A replica borrows content as the last part of staging, so only the refill waits for it.

**Test.** `TestAPushIsStagedOnlyOnceItHasBorrowedItsContent`.

**Cost.** A push whose content comes with an earlier one that is still being staged looks in those folders in vain, if there are any.
