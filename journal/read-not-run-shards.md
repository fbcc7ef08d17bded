# Four suspicions about shards, run

The review of 688d9fc ended its part on shards with four faults that it had only read. Each has now been run.

| Suspicion | Result | Test |
|---|---|---|
| With a full disk, pushes pile up in memory, and each retry adds its events again | It was real, and [is fixed](bugs/full-disk-filled-memory.md). | `TestAShardIsFullUntilItsDiskTakesWhatWaits`, `TestStagingThatFailsAgainAndAgainTakesNoMoreMemory` |
| A salvage drops content that a push on its way has named | It was real, and [is fixed](bugs/a-salvage-dropped-content-that-a-push-named.md). | `TestASalvageKeepsContentThatALaterPushMayName` |
| A crash in a restore or a salvage leaves a folder behind | Real, and fixed: see below. | `TestWhatACrashLeftBesideAShardsFolderIsRemoved` |
| A scan that the horizon overtakes keeps its hits | Real, and fixed: see below. | `TestAScanThatTheHorizonOvertakesGivesNothing` |

## Folders that a crash left

`shard-N.replaced`, `.partial` and `.salvage` were removed only by the next restore or salvage, or once the shard moved. Each can be as large as the shard, and has content that may have been deleted since.
A process now removes them as it takes the shard up. If the crash came between a restore's two renames, the old folder is put back first, since it may have the last good copy of a file.
A catalog restores only when it has no database, so it leaves no such folder. The test lays the folders out, and doesn't crash a process. It costs three calls to the file system for each shard at a start.

## Hits of an overtaken scan

The shard was left out of those that had answered, and its hit was still in the response. The gateway drops a response in which no shard has answered, and counts only the shards that have.
But a process may run several scans for one request, and if one had ended in time, the hits of the others were passed on with it. No wrong answer was seen: such a shard is counted as missing, and the snapshot is expiring.
A process now returns nothing for a scan whose snapshot the horizon has passed. That costs one atomic load.
