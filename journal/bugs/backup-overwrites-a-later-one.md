# A restored cluster overwrote a later backup

**How it showed.** Two destinations were used in turn, and the cluster was restored from the older. The next scheduled backup replaced the newer, which had the only copy of a repository. Found by a tester of operations.

**Cause.** The guard compared bare epochs, and a recovery's jump by billions.

**Fix.** The catalog records which epochs each recovery kept, and a backup's mark names the leader of its last entry. A run replaces a backup only if the catalog has that entry. That also covers a rollback of everything, which gives its epochs anew under other leaders.

**Test.** `TestABackupNeverReplacesOneWithWritesThatItLacks`.

**Cost.** Log format 4. Recoveries of earlier releases aren't recorded, so a destination that was last written before one of those is refused.
