# The first start after an upgrade gives room away

**Found by** a model that tested [the room for files](the-leader-forgot-the-room-for-files.md).

**How it shows.** An owner filled a `spur up` of fed33ff0, and kept pushing while it restarted on this release. In 2 of 3 runs the tables passed the limit, with up to 4.8 MiB of 4, and another owner's one file got 413.

**Cause.** Before format 6 the log has no process's room. So a new leader knows of no limit until a process reports, and believes a first report that has only some of its replicas.

**Narrowed.** For the first 5 s of a term, a push that adds files waits until each such process has reported all its replicas, opened and weighed. One that the map has as down isn't waited for.
The wait refuses nothing and charges nothing, so it can't [stop pushes for good](a-lost-zone-stopped-all-pushes.md). With the tester's script, no push was taken in 4 runs. Without the wait, 1, 4 and 1 were, and one run passed the limit.

**What stays open.** A process that takes over 5 s to open its replicas, as a large one may. Nothing but its own tables can tell its room, and a push must be taken with no shard process up. A wait of minutes would outlast the 15 s for which a gateway seeks a leader.

**Test.** `TestAFullProcessLimitsPushesThoughTheLogLacksItsRoom` makes such a log with a report that names no room. `TestAPushWaitsOnlyBrieflyForARoomThatTheLogLacks` bounds the wait. `TestAFullProcessThatOpensSlowlyLimitsPushesThoughTheLogLacksItsRoom` is marked as expected to fail.

**Cost.** After a recovery, and at each change of leader until the upgrade is finished, pushes wait for the reports. That is the whole 5 s if a process has just died, or is building a replica. Otherwise a push takes one more lock.
