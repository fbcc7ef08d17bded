# A new leader published past the slower twin

**How it showed.** A model found it while fixing the others of this kind. Only a test of the leader has shown it.

**Cause.** A new leader took the first replica that it heard for the only one in sync. If that had staged a large push, the push was published, and the twin stopped serving until it caught up.

**Fix.** A push of over 200 files a shard waits for a replica that is unheard, as for one at work.

**Test.** `TestANewLeaderHearsBothTwinsBeforeItPublishesALargePush`.

**Cost.** If a process is lost together with the leader, such pushes wait up to 3 s longer.
