# What a review had only read, of stress and of a search's way

The review of 688d9fc listed faults that it had seen once with no script, or only in the code. This is what became of each. A leader that can't checkpoint is a matter of the store, and isn't here.

| What it saw or read | Outcome | Test |
|---|---|---|
| Eight replacements of teams of 200,000 at once got 503, failed an unrelated push, and made searches lack shards | [Fixed](bugs/large-team-stalls-the-catalog.md). Run again with one catalog and with three: 13 of the 16 landed and 3 got 429. All 137 pushes beside them took under 0.4 s, and all 137 searches were whole | `TestReplacingALargeTeamTakesOnlyShortEntries`, and the largest team in `TestTheWorstCallsOfTheAdmin` |
| 1,024 pushes of 1 MiB took a gateway to 2.3 GB | Fixed. Such a flood grew it by 713 MB | `TestSmallPushesShareABudgetOfWhichASenderHasHalf`, and the pushes in `TestAFloodFailsNoSearchOfALightUser` |
| A catalog panics when its disk is full, or it has no file left to open | No bug. Its database must not go on after a failed write, and holds nothing that the log lacks. Run again with writes refused: it ended, was restarted, and had all 30 pushes that had been acknowledged meanwhile. The lack of files wasn't run again | None of its own |
| Each replacement of a large team logs all its names, which can fill etcd | It still logs them all. But such writes now [stop at half of the quota](bugs/full-etcd-stays-full.md), until the log is trimmed, and removals go on | `TestANearlyFullEtcdTakesRemovalsAndEmptiesItself` |
| Long lines fill `$TMPDIR` before a push is admitted | [Fixed](bugs/long-lines-filled-the-temporary-folder.md) | `TestLongLinesShareABudgetOfDiskAndAllArrive` |
| A push token can hold every place with slow bodies | [Fixed](bugs/one-token-took-every-place-for-pushes.md). Running it with several tokens showed [more](bugs/trickling-pushes-kept-their-memory.md), also fixed | `TestOneTokenCannotTakeEveryPlace`, and the pushes in `TestSlowAndSilentClientsHoldUpNoOther` |
| A download that is read very slowly keeps its memory for hours | It may, until another caller [needs that](bugs/slow-readers-refused-everyone.md) | `TestStalledDownloadsGiveWayToASearch`, and the files in `TestSlowAndSilentClientsHoldUpNoOther` |
| An export changes a request that an abandoned hedge is still encoding | [Fixed](bugs/an-export-changed-a-request-in-flight.md) | `TestAnExportNeverChangesARequestThatItHasSent` |
| A short trial alone lets an export through | [Fixed](bugs/a-short-trial-admitted-an-export.md) | `TestAnExportIsRefusedOnlyIfAShareCouldNotFinishItInAnHour` |
| A count asks a paused shard again in each round, and can end in 429 | [Fixed](bugs/a-count-gave-up-early.md) | `TestACountOfSeveralRoundsWaitsForAPausedShardOnce` |
| A count that lacks shards is called exact | [Fixed](bugs/exact-count-without-shards.md) | `TestACountThatLacksShardsIsNotExact` |
