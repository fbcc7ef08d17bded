# The room for files was given away twice

**How it showed.** A model found it among the journal's caveats. It was only read.

**Cause.** A new leader knew neither the promises of the last, nor at first any process's room. Processes that were started one by one each took 40% of their machine.

**Fix.** A pending push's row has its growth, from format 6. A large push waits until a new leader has heard the processes. Briefings count a machine's processes, which divide the default.

**Test.** `TestANewLeaderCountsTheRoomOfPendingPushes`, `TestProcessesOnOneMachineShareItsRoomForFiles`, `TestANewLeaderHearsBothTwinsBeforeItPublishesALargePush`.

**Cost.** Just after an election, a push of over 3,000 files a shard may wait 3 s longer.

[Changes of settings](changes-of-settings-filled-the-tables.md) were mended later.
