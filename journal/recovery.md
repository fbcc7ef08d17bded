# Recovery and backup

## The problem

In 3d6f28c nothing outside etcd said where the catalog's checkpoints were. With etcd and the catalog's disk gone, a catalog
began a new cluster on the old store, and the shard processes deleted their replicas as another cluster's. A copy of
`--data` had the same cluster id, so its collector took the original's new objects for garbage. There was no backup.

Most choices below were reasoned, and only one side was built. The two that were run both ways say so.

## Finding the end of the log

A name is [written once](s3-client.md), so there can be no `latest` object, and a bucket has 100 million names. The archive's
objects share a prefix, and a folder of their own. At one a second and two hours' keep, that is about nine pages of a listing.

Each object repeats the entries that were new in the one before. That doubles the bytes and not the PUTs, and one bad object
then costs nothing but perhaps the last second. Without it a bad object would cut off up to five minutes.

## Whose store is it?

Two copies of a cluster have the same id, and count the same epochs.

| Option | Why not |
|---|---|
| Bind the cluster to its folder's path or inode | Moving a folder is fair, and a cloned machine has the same of both |
| Compare the archive's hashes with the catalog's | The catalog keeps hashes only back to the log floor. A slower copy's objects, or our own after a stall, lie before it |
| Follow the chain of hashes through the names | One missing object makes the rest look foreign |
| **Name the writer** | Chosen |

A leader is one run of one process on one etcd. If it wrote epoch e of our log, all that it had stored up to e is our history.
So the catalog keeps each leader's last epoch, and any other object is another's. This needs no read, and no damage can fake it.
A recovery enters the writers that it supersedes in the same table; one that goes on past that is a cluster that is still alive.

A copy that finds the store ahead of it can't be told from an etcd that was rolled back, and both must stop. Two that started
together have both answered writes, so both run and neither collects.

## Epochs after a recovery

The first idea was to carry on from the recovered epoch, with a generation number beside it. But the access table, the relay's
buffer, the map and a gateway's names each compare bare epochs. A process that outlived the recovery would keep lost state
under live numbers, such as a public repository's word under an id that now belongs to a private one. Each would need its own check.

So epochs jump, by 2³³ and the milliseconds since the last entry. Every comparison stays true, and a process in the lost
history asks for updates after an epoch that nothing follows. The price was a handful of places that added 1, and one loop over epochs.
`TestProcessesThatOutliveARecoveryForgetWhatWasLost` is that case.

`spur recover` never talks to etcd. It leaves a seed in the store, and the first catalog to find etcd empty starts from it.
So one command serves `spur up`, three machines and an existing etcd, and running it on each host picked the best disk with no copying.
That ranking has since been [replaced](a-recovery-decides-once.md).

## Proof that nothing is missing

A mark at shutdown proves nothing alone: another catalog may take over, answer a revocation and die before its first object.
So after a closed entry no command is taken until two later objects are stored. The cost is that writes after a clean stop
need the store once. A leader that can't reach the store as it stops doesn't close, so that an outage doesn't block its successor.

A catalog's disk is never proof, since a cache may be an old copy.

## The catalog's disk didn't have what it had answered

Entries are committed to Pebble without a sync, which leaves them in the process's memory. Both ways were run:

| | Crash, lose etcd and the archive's end, recover | Push, p50 / p99 ms, in three runs |
|---|---|---|
| No sync, as in 3d6f28c | an answered push is gone, 4 times of 4 | 20.0 / 22.0, 19.9 / 22.5, 20.1 / 23.2 |
| Sync before answering | all there, 4 of 4 | 19.9 / 27.6, 20.0 / 21.9, 20.0 / 24.8 |

(`TestACatalogsDiskKeepsWhatTheStoreNeverGot`, and `BenchmarkRepository/files=200/acknowledged`; 32-vCPU AMD EPYC VM with a load
average near 30. The first row is today's code less the call to `Sync`.) That benchmark is bound by the leader's pace of 20 ms, which
hides the sync; a lone write waits for one more fsync. It runs beside the log, and a disk that stalls is given up on after a second.

## A full store was never collected

A recovery goes back to where the archive ends, so nothing that this state needs may be deleted. The first version (9f735fc) had the
collector wait until the archive held the newest entry. But a full store takes no object until something is deleted, and
`TestAFullStoreIsCollectedButKeepsWhatItsArchiveNeeds` showed it stuck. Now the snapshot horizon, at which holds are released,
stays behind the archive. Garbage goes while the store is full, and what the archived state needs stays.

## Backups

A pin would need the cluster's secret and a running leader, and would hold a horizon for as long as a first copy of 60 TB takes.
Instead a backup folds the archive itself and copies what that state holds. An object that is collected first was released by
a later state, so it moves on to that one, and keeps what it has copied.

Copying the archive's objects would leave a run that is cut short recoverable to an epoch whose objects aren't all there. So a
backup stores its own checkpoint, and one last object commits it.

The first restore refused a backup with any bad object, which made one bit cost everything. It now goes on and says so, and the
cluster withholds what it can't repair. That left the catalog's checkpoint as the one fatal object, so there is a spare.

`BenchmarkRecovery`, on the same machine, pushes 20,000 repositories in 10 s to a folder store:

| | |
|---|---|
| Archive, with the overlap | 147 bytes a push (the pushes are alike, and compress well) |
| First backup; the next, after 200 more pushes | 4.1 s; 3.7 s, copying 10 objects. Each waits about 2 s for the archive |
| Recovery from the archive alone | 4.2 s, of which 4 are the wait that shows the cluster has stopped |

Nothing was measured at full size. There, each run downloads the whole catalog, and a recovery also uploads it.
