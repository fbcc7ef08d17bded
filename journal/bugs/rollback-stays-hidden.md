# A rollback of all but the shards' disks could undo a revocation

**How it showed.** The author of [the shards' report](rollback-that-shards-noticed.md) saw it by reading. Old copies of etcd, the store and the catalogs' disks were answered until a shard process reported them. They stayed hidden for good if the process's last note was no newer, as after a crash within a second, or if it was back over `--snapshot-age` after the log has passed its epoch.

**Cause.** Only the shards' disks know. Their note was written once a second, and the catalog keeps the hashes of entries only as long as snapshots.

**Fix, for a late process.** Each update names the leader that wrote it, and the note keeps that. The catalog already keeps each leader's last epoch for good, and a log that is rolled back goes on under new leaders. So an entry past its writer's end is lost, however old it is.
One cache can stop the cluster no more easily than before: the note must pass its checksum and name this very history, and the fold judges it.

**Fix, for a crash.** The note is written as entries arrive. The access table's file now names its history and writer too, and counts if it is the newer of the two. Neither is synced, so a power cut still hides what the kernel had yet to write.

**Fix, for the time until a process reports.** With the shard processes down, a cluster that was rolled back and one that was only restarted are the same in every byte that a running process can read. So they must answer alike.
The first attempt stopped there, and called a fix impossible. But both may answer 503. A catalog that starts now asks every shard process to find its newest entry in the log, and until then lets only the admin read, whose rights aren't in the log.
It goes on when all have, or 3 seconds after the first. A process that can't find its entry stops the cluster instead.
A tester of the store's fixes found two faults in that. Such a process objected only through the log, so it passed for a dead one while the log took no write; it now tells the catalog outright, and a catalog that is sent such a report later asks all processes again. And a new gateway was ready while users were still refused.

| Option | Why not |
|---|---|
| Wait for all processes | One dead cache would stop the cluster |
| Go on after some time with none | The leak would only begin later |
| Hold push tokens back too | Tried, and undone. A tester of the core restarted the catalogs with all shards down, and pushes failed, which are promised to need no shard |
| Have the leader count reports, and say so in the log | A restarted catalog would wait for an election and a gateway, and with a full etcd for good |
| Wait only if the store [is a copy](leader-on-a-copy-of-the-store.md) | A snapshot of the disk, or `rsync` over the old files, would pass |
| Have each revocation synced on the shards' disks before it is answered | A cache could then hold up a revocation, and the shards may be down again at the start |

**What can't be told.** If each process that is up within those 3 seconds has an old or an empty disk too, then every disk in the running cluster is an old copy. That passes for a restart, until a newer one is back.
With no shard process up, a revoked push token can push again, and no fix for that is possible. The cluster that was only restarted must take that same push, which is promised to need no shard, and the two clusters can't be told apart.
Such a token can read nothing. Its pushes stay after the recovery.

That argument was checked again, for ways round it. The revocation is then on no running process's disk: gateways have none, and one that outlives the rollback need not be the one that is called.
The push could be acknowledged and held back until a shard process has spoken. But shards learn of no tokens, so after an objection nobody can say which were revoked, and dropping all such pushes would lose acknowledged ones of good tokens.

**Fix, for push tokens.** That argument covers only shard processes that stay down. At an ordinary start they are a moment behind the catalog, and a revoked token could push in that moment, or after an objection that the log had yet to take.
Push tokens now wait for the same confirmation as readers, but for 3 seconds at most, and are refused after an objection. So with every shard down, a catalog that starts takes their pushes 3 seconds later.
A store that was copied [shows that](revoked-tokens-pushed-to-a-copy.md), and there they have since waited without limit.

**Tests.** `TestAPushTokenWaitsAMomentForAnObjectionAndObeysOne`, `TestARollbackOfAllButTheShardsDisksUndoesNoRevocation`, `TestACatalogThatStartsLetsOnlyTheAdminRead…`, `TestAnEntryThatIsOlderThanAllHashesIsJudgedByItsWriter` and `TestWhatAProcessHasSeenIsOnItsDiskAtOnce`.

**Cost.** 10 bytes in each update, and one unsynced write of a sector for each tick that a shard process gets, where there was one a second.
A catalog calls each shard process once when it starts. If one is dead, that catalog answers users 3 seconds later, and if all are, not until one is back. The other catalogs answer meanwhile.

**The test of what stays open** is `TestARollbackToSnapshotsOfTheDisksLetsNoRevokedTokenPush`. At first it missed its bug, in a run of CI and in 5 of 5 runs alone. It put the store back with `cp --update`, which wrote the old marker again, so the catalog saw a copy.
It now leaves the objects that stay untouched, and keeps the collector from the old marker.
