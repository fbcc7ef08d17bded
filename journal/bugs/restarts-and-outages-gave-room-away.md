# Restarts and outages of shard processes gave the room for files away

**How it showed.** A model that attacked the limit found both. Three restarts of a sole process took its tables to 11 MiB of 4, and to 5 on fed33ff0. An import during 40 s with both twins down took them to 21. Other owners then got 413.

**Cause.** A process that had yet to open or weigh its replicas reported all of its room as free. Counting only lasting rows had just made that a second longer. And a promise ended 5 s after its push was published, though no shard had applied it.

**Fix.** A report says if it lacks some tables, and the leader then keeps the lower figure. A promise ends only once some replica has reported that it is current.

**Test.** `TestAProcessThatStartsGivesNoRoomAway`, `TestAPushKeepsItsRoomUntilSomeShardHasCaughtUp`.

**Cost.** While every shard is down, pushes count at their worst case, and may get 503 before the room is really used. The leader still forgot a process after ten minutes, and a new leader knew none that was down. [A later fix](the-leader-forgot-the-room-for-files.md) ended that, and what follows.

**A regression.** A process that hadn't weighed its rows counted the passing ones too, so its restart got others' pushes refused for a second. Another model found that. The leader now keeps its figure then too (`TestAProcessThatHasNotWeighedItsRowsTakesNoRoomAway`). A new leader had no figure to keep, and answered 503 in place of 413 for that second.

**Left open then: the fullest process.** With only that one down for 40 s, it came back at 6.85 MiB of 4. We built a fix in which a silent process's room falls as the others' does, and the process came back at 3.85 MiB. But it missed the first second of the silence, and a process that was behind could no longer report more room, which failed an older test. It was left out. Keeping every promise against it would be too coarse: by calculation, ten minutes of the peak would count for 480 MB.

**Left open then: a whole restart.** After three restarts of a whole cluster, its tables had 7 MiB of 4 (`TestAFullProcessLimitsPushesAfterEverythingRestarts`). No fix was built. A push must not need a shard, so the log would have to keep the room.
