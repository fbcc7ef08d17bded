# A flood at the limit hid the room that it had left to others

**How it showed.** A model that checked a record of requests saw a light owner get 503 beside a flood at the limit of `--table-mib`. We saw 21 in 50 pushes.

**Cause.** For 5 s after it is published, a push counts both as promised and as reported. And the eighth that its owner must leave free was promised to it too, so others couldn't use that.

**Fix.** The leader remembers the room that was sure to be left, and takes only later promises from that. The eighth counts only against its own owner. All 49 pushes were then taken.

**Test.** `TestPushesThatAreBothPromisedAndReportedLeaveOthersTheirRoom`, `TestAnOwnersPendingPushesLeaveRoomForOthers`.

**Cost.** If a process gains a replica while a large push is pending, the smaller of the two is overlooked until that push is reported.
