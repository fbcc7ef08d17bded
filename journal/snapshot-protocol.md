# One epoch stands for every repository's commit

## The problem

Blobs are placed by hash, so one commit of one repository lands on many shards at different moments. An answer must
still show exactly one commit of each repository. With 40 M repositories, 2,000 shards and 500 pushes a second, a query
can't carry watermarks and a push can't cost work on every shard.

## Options

These were weighed on paper before any code; the numbers are arithmetic, not measurements.

| Option | Why not |
|---|---|
| Shard by repository, as Zoekt does | A commit is atomic for free, but nothing is deduplicated, and a monorepo is one hot shard. |
| Send watermarks with each query | 40 M of them. |
| Let shards answer at whatever they have, and filter mixed results | A file that a shard has already replaced can't be found again, so the answer is silently short. |
| Search at the log's head | Each search waits for the newest entry to reach 2,000 replicas. |
| Search at the slowest shard's indexing position | One force-push makes all repositories stale. |
| A Raft group for each shard | 2,000 groups and a third copy, and a push fails whenever one shard that it touches lacks a quorum. |
| No stored trees: tell all shards "this path died" | A 2 M-file change is 32 MB to each of 4,000 processes, 128 GB. |
| No stored trees: trust the client's old blob ids | One wrong id leaves a file behind for good. |
| **Stage, then publish at an epoch** | Chosen. |

Slow work (indexing) happens before a push has a place in the order. The ordered step, publishing, only stamps staged
locations with an epoch. So a slow push holds back its own repository and no other.

The first commit that did this from end to end is 1b9c769.

## Choices made while building it

**Commands are logged first and judged when applied.** The first sketch had the leader validate a command and log the
decision. That needs speculative state for commands in one batch that depend on each other, and a rollback when the
compare-and-swap fails. Judging at apply needs neither, and a retry finds its result on any replica. The cost: refused
commands take log space, and two releases must judge alike, so a change of judgement needs a new format number.

**Whoever wrote the newest entry leads.** There is no etcd lease, whose keep-alives are known to drop in faults. The
compare-and-swap on the head is the only fence, and it was needed anyway. The cost is four entries a second when idle.

**The catalog's checkpoint is the log's archive.** Shards don't read entries. They read the updates that the catalog
derives, which are rows in its database. So there is no separate archive to write, index and collect. The pointer to
the checkpoints goes into etcd in the same transaction as the entry that commits one. Written afterwards, two failed
writes in a row would have left it naming objects that the log had released.

**Staged pushes aren't in a shard's checkpoint.** It lists the pending pushes, and their bundles are held until every
shard's older checkpoint is past their publication. A restart stages again, and finds most content already indexed.

**Rank uses the caller's rights at the content epoch.** A rank that ignores the caller is stable, but lets a private
location's path move a result. A rank by current rights moves a file between pages when access changes, so a cursor
repeats or skips it. Ranking by rights at E and filtering by rights now has neither fault. A file that became readable
after E takes the last tier, so it turns up on a later page.

**Shards are picked by the id's last bytes,** so that order by plain id is independent of the shard.

**Horizons move by the leader's monotonic clock.** Each catalog notes when it saw each epoch. A skewed wall clock can't
expire a snapshot, and a restart only delays collection.

## How it is tested

`internal/cluster/catalog/sim` runs the real state machine and the real decisions against modelled gateways and shards
that collect as eagerly as the rules allow: 10,000 seeded schedules of 120 steps, in about 2 minutes of CPU. It found no
bug in the catalog on its first complete run, so six were planted to see whether it could:

| Planted bug | Schedules that failed, of 2,000 |
|---|---|
| Accept ignores the push number | 1,037 |
| Bundles are released at the snapshot horizon, not the log floor | 720 |
| A checkpoint may name a collectable object | 11 |
| The log is trimmed to the newest checkpoint, not the older | 10 |
| The horizon may pass what a pending push leans on | 4 |
| Accept doesn't check what it leans on | 1 |

The last two are why 10,000 is not too many, and why each also has a named test.

The model assumes that a stored object stays stored. That assumption is the one that broke on real machines: see
[s3-client.md](s3-client.md).
