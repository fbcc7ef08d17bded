# A snapshot of the store's disk passed for the store

**Found by** the author of [the fix for copies](leader-on-a-copy-of-the-store.md), which left it open.

**How it showed.** A leader that was given a snapshot of the disk, or a replica that keeps `Last-Modified`, acknowledged pushes into it, as long as it was younger than `--snapshot-age`. Neither store then had every push.

**Cause.** A snapshot has the marker with its stamps. It differs from the store only in what it lacks, and nothing looked for that but the archive's reach of the snapshot horizon, 6 minutes back.

**Fix.** There are two rules, since a snapshot is in every byte a store that has lost its newest objects.

The first costs at most an election, so it acts on little evidence. Whenever the leader checks the marker, it also looks for the last object that it archived, and for the last push that it found. If either is gone it starts again.
A catalog whose store lacks the archive's newest object, or one of the last 32 pushes since, stands for election late. So a catalog on the real store takes over, however young the snapshot is.

The second stops a catalog, so it needs more: the store lacks both of the archive's newest objects, and both the last bundle and the newest run of a later push. `spur adopt-store` overrules it.
A push that changes no file doesn't count. At first its old tree stood for it, and a tester of this fix hid a snapshot behind 32 such pushes.

| Option | Why not |
|---|---|
| Stop if any one object of a recent push is absent | [Tried before, and undone](copy-of-the-store-takes-pushes.md): one lost bundle stopped the cluster |
| Stop if two objects of the archive and any one of a push are absent | Built first. The campaign of damage takes 16 objects at once and leans to the newest, so by our estimate it would stop a cluster in one run of a few hundred |
| A beacon that the leader stores for each push | A PUT and a DELETE for each push, and a lost beacon is as ambiguous as a lost bundle |
| Let followers vote, or watch the folder's device | See the page on copies |

**Still open, and why.** Take a snapshot, push, and give the snapshot to the only catalog within 2 seconds. Or push, and delete that push's objects and at most one of the archive. The two stores are the same, and the log is.
The second must go on, since a lost object may cost only its repositories. So the first does too, and its push counts as damage: shards that have it store it again, and otherwise the repository is withheld and named in the status.
`TestALoneCatalogRefusesASnapshotThatLacksOnlyTheLastSecond` is marked as a known bug. The same limit holds among several catalogs for a snapshot that is under a second old, if it has the push that the leader found last and lacks one that overlapped with it.

**Tests.** Those of `catalog/newest_test.go`. `TestObjectsThatAreLostWithTheLeaderStopNoCatalog` deleted everything of the last 2 seconds, which made a snapshot, and wanted the cluster to go on. That is the bug, so it now spares one object, in three ways.

**Cost.** Each check of the marker has up to two more `HEAD`s beside it, which add no wait. At first each push made its own, and a tester of the core counted 5,300 `HEAD`s for 1,500 pushes, where there had been 3,600. Pushes now share the checks, of which there are at most 100 a second, so under load a push waits up to 10 ms for each of its two. That fits the [19 ms more](../cost-of-the-fixes.md) that a push was measured to take. If the newest object of the archive, or both of the last push, are lost within a second, writes wait about 3 seconds for an election.
A store that really loses all that it took in its last 2 seconds or more, a push among it, now needs `spur adopt-store`.
