# An import passed the bound on the backlog, and held up every other owner

**Found by** a model that tested overload and width.

**How it showed.** An import of pushes of 400 KB went through three gateways, twice as fast as the slower twins could index. The backlog grew to 905 pushes. Another owner waited 30 s, the slower twins were left behind, and one lost process then left half of the shards missing.

**Cause.** Each gateway began 10 pushes a second whatever the catalog said, and whatever their size. A push that had waited for 10 s no longer counted in the backlog. Replicas staged all small pushes in one line.

**Fix.** Bulk waits a second time, once its size is known, for a rate that has no floor and counts old pushes too. A push is bulk if its body is over 64 KiB, or its owner has over 4 MiB pending. Replicas stage pushes of over 128 KiB in a lane of their own.

| Tried, on four busy cores | Most pending | Another owner's longest wait |
|---|---|---|
| The rate alone, with half as much room again for old pushes | 109 | 28 s |
| No extra room, and the second lane | 98 | 8 s |

A floor in bytes for all pushes wasn't built: a person's push would wait behind the debt of an import's. A bound for each owner alone would miss a migration of many owners.

**Test.** `TestOnlyLittlePushesGoOnWhileTheBacklogIsFull`, `TestBulkHasABoundedBacklogOnVerySlowShards` and `TestAUsualPushDoesNotWaitBehindAnImportsBacklog`.

**Cost.** While a sole replica is stuck for long, the pushes that wait for it come to hold back all bulk. A bundle with pushes of both lanes is decoded twice. Pushes of over 2 MiB still have only their bound of 1 GiB, which a much slower twin may not keep up with.
