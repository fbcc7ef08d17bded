# A checkpoint that got 5xx kept its shard missing

**How it showed.** A model that tested the manual's caveats found it. With no replica left, the shard was missing for every repository after 140 seconds, a full push and a deletion.

**Cause.** Only an object that was absent or corrupt could be given up. That dated from when a salvage let the collector delete what it had gone without.

**Fix.** A restore takes an object for absent once the store has failed to give it for 30 seconds, while it took and gave others. The salvage keeps that segment, so its repositories heal when it returns.

The same caveat said that the log grows while no replica of a shard can store a checkpoint. That stays: the log and its bundles are then the only durable copy of that shard's pushes, so any bound would lose them.

**Test.** `TestACheckpointThatCannotBeReadKeepsNoShardMissing`, `TestAnOutageOfTheStoreGivesNoCheckpointUp`.

**Cost.** A probe of the store after each failed read of a restore. A restore stops at the first such objects, so many of them take several waits.
