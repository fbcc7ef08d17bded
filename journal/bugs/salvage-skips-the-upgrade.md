# A salvage of an earlier release's checkpoint kept its old classes

**How it showed.** A model that tested backups and recovery found it. After one bad byte in a path index, `is:lfs` found 0 of 20 files in a complete answer.

**Cause.** The salvage merged old runs into one of today's version, which the upgrade then passed over.

**Fix.** Opening a folder upgrades its runs first.

**Test.** `TestASalvageOfAnEarlierReleasesFolderGivesItTodaysClasses`.

**Cost.** Such a salvage writes its runs twice.
