# A rollback of all but the shards' disks can undo a revocation

**How it showed.** The author of [the shards' report](bug-rollback-that-shards-noticed.md) saw it by reading. Old copies of etcd, the store and the catalogs' disks are answered until a shard process reports them. They stayed hidden for good if the process's last note was no newer, as after a crash within a second, or if it was back over `--snapshot-age` after the log has passed its epoch.

**Cause.** Only the shards' disks know. Their note was written once a second, and the catalog keeps the hashes of entries only as long as snapshots.

**Fix, for a late process.** Each update names the leader that wrote it, and the note keeps that. The catalog already keeps each leader's last epoch for good, and a log that is rolled back goes on under new leaders. So an entry past its writer's end is lost, however old it is.
One cache can stop the cluster no more easily than before: the note must pass its checksum and name this very history, and the fold judges it.

**Fix, for a crash.** The note is written as entries arrive. The access table's file now names its history and writer too, and counts if it is the newer of the two. Neither is synced, so a power cut still hides what the kernel had yet to write.

**Still open: the time until a process reports.** No fix is possible that keeps the other promises. Take two clusters that were stopped at the same entry. One is simply restarted. The other runs on, revokes a token, and has its etcd, store and catalogs' disks put back.
With the shard processes down, the two are the same in every byte that any running process can read, so they must answer alike.

| Answer | Why not |
|---|---|
| Refuse that token | The first cluster would refuse a good one |
| Answer nothing until the shard processes have reported | Waiting for all lets one dead cache stop the cluster. Waiting for one, or for a time, leaves the leak, since that one may be empty or old. Either way a restart would hold up pushes and revocations, which are promised to need no shard |
| End all tokens at each start | A restart must keep them |
| Have each revocation synced on the shards' disks before it is answered | A cache could then hold up a revocation, and the shards may be down again at the start |

What is answered meanwhile is names and settings, and code only from processes that never saw the lost entries.

**Tests.** `TestARollbackOfAllButTheShardsDisksUndoesNoRevocation`, whose first case is marked as a known bug, `TestAnEntryThatIsOlderThanAllHashesIsJudgedByItsWriter` and `TestWhatAProcessHasSeenIsOnItsDiskAtOnce`.

**Cost.** 10 bytes in each update, and one unsynced write of a sector for each tick that a shard process gets, where there was one a second.
