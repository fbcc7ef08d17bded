# Splitting shards

## The problem

A cluster kept its first count of shards for ever. One that began with `spur up` had four, and a replica stops meeting the goals for speed at about 10 GB.
The only way out was a new cluster, and pushing everything again.

## The options

| Design | Why not |
|---|---|
| Double all shards at one epoch, and let halves share their parent's files | Every read needs a filter, and one bad object hurts two shards. |
| Build a whole second layout | Disk and memory double. |
| Split arbitrary ranges | Hashing already evens the load. |
| **Halve shards in a fixed order, beside their parent** | Chosen. [A number means one range for ever](shard-layouts.md), so a mistimed switch can't make an answer wrong. |

These were weighed on paper. The chosen one was first checked in an exhaustive model of two blobs, which found most of the guards below.
`catalog/state/placement/split.go` has the three steps, `catalog/leader/split.go` their timing, and `node/half.go` and `shard/half.go` the replica's part.

## What changed from the first design

| First | Now | Why |
|---|---|---|
| A parent retires once the snapshot horizon has passed the switch | Once 12 s have passed, and no pin from before the switch is being renewed | The horizon trails by 6 minutes, and only requests in flight ask a parent: a later page begins anew, and the halves have all history. |
| One split in 32 is open, and at least one | Also as many as make 2 GB | With both old rules, 4 to 16 shards was twelve waits of 6 minutes, however little they held. |
| The leader places the halves | The fold copies the parent's placement | The map is never without a live shard, and loads, zones and runs stay as they were. On the uploader, the seed's files are links to the parent's. |
| Pushes and the visible epoch turn to the halves at the switch | They wait about half a second for whichever doesn't serve | The halves are current at the instant of the switch, and one that is slow or stuck holds nothing back for long. |
| A 92-line cut of its own | The shard's own merge, with one filter | Reindexing, tiers, the memory budget and any later format come with it. |
| A renewal asks for the halves' checkpoints | `split_waits` does | A renewal means damage. It shows as a repair, and makes every move set its folder aside. |

## The guards

Each was removed in turn, and the named test then failed.

| Without it | Guard | Test |
|---|---|---|
| Pushes that share a bundle are cut for the first one's layout, and one vanishes | A bundle has one layout. An absent slice in a push's only bundle is damage. | `TestPushesFromBothSidesOfASplit…`, `TestAnAbsentSlice…` |
| A parent overlooks a push that was cut for its halves | The fold refuses it. | `TestAPushThatIsSlicedForHalves…` |
| Both halves index a whole slice | A replica filters an ancestor's slice by hash. | `TestAReplicaTakesOnlyItsOwnFiles…` |
| `repo:` misses files, or a loss marks too few repositories | A stored set of shards only says what it overlaps. | `TestARepositorysShardsShrink…`, `TestSchedulesWithSplits`, `TestALostHalf…`, `TestAHalfsLostLocations…` |
| A push is published before any half has staged it | The leader waits for every relative of a slice. | `TestAPushThatWasSlicedForARetiredShard…` |
| The cut drops content that a push or a repair needs | It goes by hash alone. | `TestHalvesDivideAllContent…` |
| Bundles or updates go that a half must replay | Every live shard counts, and a half keeps its parent's floor until its second checkpoint. | `TestAHalfThatTakesNoCheckpoints…`, `TestAReplicaCanReplay…`, `TestPushesThatWereFiled…` |
| A push is given up that the other generation has read | A loss needs the parent and a half to agree. Renewals and refills reach both, and a stuck half cuts a newer seed. | `TestInASplitDataIsLostOnlyIf…`, `TestHalvesGetPastABundle…`, `TestLostContentIsLookedFor…` |
| Retirement deletes a last copy | It needs two checkpoints of each half, current replicas, no renewal and no damage. | `TestAParentIsNotRetiredWhile…` |
| An old disk has a retired shard's last copy, and nobody asks | Its process offers it to the descendants, and asks about them before it removes anything. | `TestAnOldDiskWithARetiredShard…`, `TestARetiredShardTakesNoCheckpoint…` |
| A refill finds nothing in a kept bundle from before a split | It looks in the ancestors' slices. The first design had missed this. | `TestABundleFromBeforeASplit…` |
| A cursor forgets a gap | Missing shards widen to their descendants. | `TestAGapStaysInACursor…` |
| An export skips or repeats files | Its cursor records its first layout, and halves stay in their ancestor's run. | `TestHalvesGoOnWithAnExport…` |
| A backup lacks a live shard | It copies parent and halves. | `TestABackupInMidSplit…` |

Three of 39 removals were first caught by no test: the leader's wait for relatives, the floor after a half's first checkpoint, and the backup's copy of a parent. Their tests were made stricter.

## Measurements

The goals are under a minute for 100 MB from 4 shards to 16, a search p99 within twice the calm one, and pushes that are searchable in 5 s.
All of `spur up` and the load ran on three cores, of a machine that others kept busy. The corpus had 113 MB, and the load was 40 searches and 20 pushes a second.

| Run | Took | Search p99, calm and during | Searchable, p99 |
|---|---|---|---|
| Pushes wait for a half as for a twin at work. Other programs filled the same cores. | **107 s** | **50 ms, 303 ms** | **7.7 s** |
| The same, with the cores mostly free | 43 s | 25 ms, 51 ms | 0.6 s |
| Pushes wait only briefly for a half | 55 s | 53 ms, 66 ms | 1.8 s |
| The same at half the load, with a shard process killed, one paused, an empty disk, an old disk, the only catalog killed twice and etcd once | 49 s | 3% got 503, while there was no catalog | 3.1 s |

In the first run the median push took 4.7 s, which suggested that pushes were queueing behind the halves' replay. That led to the brief wait. Full cores weren't tried again, so its gain is not measured.
At least 24 s of each run are the two waits for requests in flight.

One shard with 2.0 GB of real code took 65 s with two replicas, of which each process spent 18 and 14 s on its cuts. A process's own memory rose from 575 to 1,036 MB.
The cut of one half of a 10 GB shard took 80 s and 1.0 GB at most. A whole split of that size wasn't run. Each process would cut twice, and upload 4 GB at 8 MiB a second or more, which comes to 5 to 11 minutes on an idle core.

## What is left

- Splits go in the order of shards, and neighbours share a process. So in a wide cluster the open splits are on few processes, each of which cuts one seed at a time.
- While the count isn't the first times a power of two, shards differ twofold. Estimates of cost and of counts take all for equal, and are rougher then. Answers are not affected.
- A cut gets a part of a busy core, and at the peak it will be several times slower than measured here.
- Branches may keep their locations in runs of their own. The cut rewrites each run by itself, so it doesn't mix them.
