# No quota bound while a twin was down

**How it showed.** Two models found it, one that tested storage and one that recorded requests under faults. With one of three machines down, one push token filled the other two disks, and nobody's pushes became searchable.

**Cause.** A shard's room was that of its roomiest machine, even if that was down and its report was old. One that a new leader had never heard had infinite room.

**Fix.** Only a process that is up and has told its free space counts. One that is behind counts only if all of the shard's are.

**Cost.** While the roomier twin is down, quotas go by the smaller disk.

**Test.** `TestRoomGoesByTheMachinesThatAreUpAndKeepUp`.
