# An import passed the bound on the backlog, and held up every other owner

**Found by** a model that tested overload and width.

**How it showed.** An import of pushes of 400 KB went through three gateways, twice as fast as the slower twins could index. The backlog grew to 905 pushes. Another owner waited 30 s, the slower twins were left behind, and one lost process then left half of the shards missing.

**Cause.** Each gateway began 10 pushes a second whatever the catalog said, and whatever their size. A push that had waited for 10 s no longer counted in the backlog. Replicas staged all small pushes in one line.

**Fix.** Bulk waits a second time, once its size is known, for a rate that has no floor and counts old pushes too. A push is bulk if its body is over 64 KiB, or its owner has over 4 MiB pending. Replicas stage pushes of over 128 KiB in a lane of their own.

| Tried, on four busy cores | Most pending | Another owner's longest wait |
|---|---|---|
| The rate alone, with half as much room again for old pushes | 109 | 28 s |
| No extra room, and the second lane | 98 | 8 s |

The finder's script wants eight cores. It ran here with two of its eight places on each of four, which makes it a harsher scene. b65a846a failed that too, with 1,984 pushes pending and waits of 60 s. The fix passed it twice, last with 92 pending and waits of at most 5 s. It wasn't run on eight cores.

A floor in bytes for all pushes wasn't built: a person's push would wait behind the debt of an import's. A bound for each owner alone would miss a migration of many owners.

**Test.** `TestOnlyLittlePushesGoOnWhileTheBacklogIsFull`, `TestBulkHasABoundedBacklogOnVerySlowShards` and `TestAUsualPushDoesNotWaitBehindAnImportsBacklog`.

**Cost.** It may be why [a short import on 32 cores became a fifth slower](../cost-of-the-fixes-since-b65a846a.md). On four busy cores, two runs each gave 6,300 and 5,700 files a second with the bound, and 6,100 and 4,200 without. The first in line asked for the rate only every 250 ms, in which many cores would run out of work. It now asks every 25 ms, and that wasn't timed.
While a sole replica is stuck for long, the pushes that wait for it come to hold back all bulk. A bundle with pushes of both lanes is decoded twice. Pushes of over 2 MiB have only their bound of 1 GiB, so [a twin gets time for those](large-pushes-left-a-slower-twin-behind.md). [Longer imports](../one-state-of-the-load.md#what-the-bound-on-an-import-costs) have been timed since.
