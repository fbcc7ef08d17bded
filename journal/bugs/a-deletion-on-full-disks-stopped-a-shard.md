# On full disks, a deletion made a shard missing

**How it showed.** A model that tested a shard's storage filled the disks with other data, and deleted a repository, as the refusal of a push advises. Every search then lacked a shard. Archiving did the same, and a push that deleted 10,000 files was never indexed.

**Cause.** A large run, or one with a long path, was built only on disk. The step failed, on both twins, and no later entry could be applied.

**Fix.** One function now places every run of a step or of a push that mostly deletes. If the disk takes nothing, it builds the run in memory, while all of a replica's runs there have under 128 MiB. A merge inside a step is left out if it can't be written.

The seeded test on small disks then found a deadlock, in one seed of 39. Merges had dropped everything, but their inputs go only after a save, and the save had no room for a few kilobytes. Now a merge that drops dead bytes may build its output in memory too, and a save that has no room first removes the replaced files, if they make enough.

**Cost.** Up to that memory. If other data has taken the reserve too, a deletion of over about a million files on one shard still waits for room, and so does a merge that would keep over 32 MiB of content. A crash between that removal and the save leaves a folder that must be restored.

**Tests.** `TestAFullDiskStopsNoDeletionAndNoChangeOfAccess`, `TestAStepWaitsForTheDiskOnceRunsFillTheirMemory`, `TestADeletionGivesItsRoomBackOnADiskThatIsFullToTheLastByte`.
