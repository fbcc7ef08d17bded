# The status showed no repair while an adopted store lacked everything

**Found by** a model that tested backups and recoveries.

**How it showed.** After `spur adopt-store` onto an empty store, the status was clean. The shards' disks were the only copy for a day, and with new disks all repositories were damaged.

**Cause.** The command's note only excused what the store lacked. The scrub found each file in its turn.

**Fix.** The command leaves a second note. The leader that finds it lists the store, logs a renewal for every checkpoint with an absent part, asks for checkpoints past absent bundles and archive, and rebuilds the absent trees. The note counts as one repair until then, and the renewals count afterwards.

**Tests.** `TestAnAdoptedStoreCountsAsUnderRepairUntilItsCheckpointsAreWrittenAgain`.

**Cost.** All shards upload at once, at the pace of upkeep. An object that is listed and damaged is still left to the scrub.
