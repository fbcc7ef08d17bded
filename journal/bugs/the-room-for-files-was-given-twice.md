# The room for files was given away twice

**How it showed.** A model found it among the journal's caveats. It was only read.

**Cause.** A new leader knew neither the promises of the last, nor at first any process's room. Processes that were started one by one each took 40% of their machine.

**Fix.** A pending push's row has its growth, from format 6. A large push waits until a new leader has heard the processes. Briefings count a machine's processes, which divide the default.

**Test.** `TestANewLeaderCountsTheRoomOfPendingPushes`, `TestProcessesOnOneMachineShareItsRoomForFiles`, `TestANewLeaderHearsBothTwinsBeforeItPublishesALargePush`.

**Cost.** Just after an election, a push of over 3,000 files a shard may wait 3 s longer.

**Still open.** A change of settings adds an event for each file until the horizon passes, and is never refused (`TestChangesOfSettingsLeaveRoomForTheFilesOfOthers`). A removal must not be refused, and the old events serve snapshots that were promised. Holding its refiling back would bound the memory, but the horizon can't pass a refiling. Thirty changes of the readers of 5,000 files took the tables from 1.1 to 33 MiB, under a limit of 4.

| Option | Outcome |
|---|---|
| End snapshots early when room is short | Tried at its best, with `--snapshot-age 2s`. The tables still reached 33 MiB, or 11 at two changes a second, since rows go only with a merge. Another owner still got 413 |
| Refuse the changes that remove no reader | Not built. Each of those thirty removes one, and a sync whose grants fail may lose its lease |
| Count the old rows only against their owner, like [tombstones](deletions-used-up-the-room-of-others.md) | Not built. They have no bound, so pushes would go on into a process that is out of memory |
| Give a large private repository a reader list of its own, and change who has that | Not built, and the only one that could work. Lists would need a history, in a new format of the log |
