# A host that was given up went on answering, and old disks revived tokens

**Found by** a model that read the journal and the stated limits.

**How it showed.** Both were known issues, each with one fix left to try.

**Cause.** Only the store could tell a host of a recovery, and only a shard process could tell of a rollback.

**Fix.** Both were built, and both narrow their bug without ending it.

- The new leader calls each host of `--lost` twice a second. A catalog that is told stops answering, unless its store still has its marker: the caller may be a drill on a copy of the store. A catalog that wakes holds its answers for 3 s, so the call comes first. A cluster that comes from a backup calls nobody.
- A follower that finds its last entry gone from the archive leaves a note there. No catalog runs on a log that lacks that entry too. A follower that has just started leaves none, since its destination may be a copy's.

**What stays.** A host that neither the store nor the new leader reaches sees just an outage of the store. With no running follower and no newer disk, nothing differs from a restart. A catalog that starts before the follower's next round answers for up to a minute. Both marked tests stay.

**Tests.** `TestAHostThatWasGivenUpStopsAnsweringOnceTheNewLeaderReachesIt`, `TestNewsOfARecoveryOnACopyOfTheStoreStopsNothing` and `TestAFollowerStopsAClusterWhoseEveryDiskWasPutBack`.

**Cost.** Two calls a second to each such host, until a restore. The list needs format 8.
