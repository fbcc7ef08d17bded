# The first start after an upgrade gives room away

**Found by** a model that tested [the room for files](the-leader-forgot-the-room-for-files.md).

**How it shows.** An owner filled a `spur up` of fed33ff0, and kept pushing while it restarted on this release. In 2 of 3 runs the tables passed the limit, with up to 4.8 MiB of 4, and another owner's one file got 413.

**Cause.** Before format 6 the log has no process's room. So a new leader knows of no limit until a process reports, and believes a first report that has only some of its replicas.

**It is open.** It was found just before the release, and no fix was tried. Pushes could wait a few seconds for a whole report of each process whose room isn't logged.

**Test.** `TestAFullProcessLimitsPushesThoughTheLogLacksItsRoom`, which is marked as expected to fail. It makes such a log with a report that names no room.
