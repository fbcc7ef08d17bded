# History has an identity

## The problem

[Recovery](recovery.md) relied on one rule: a new generation's epochs are larger than any that were lost, so every comparison of bare epochs stays true.
That holds within one store. A restore starts from the backup's epoch. After a backup, two recoveries and a restore, the new epochs are near 2³³ and the lost
ones near 2³⁴. Shard processes that were left running took the new map for an old one, believed that they had applied every epoch asked for, and answered
from the lost history under the restored names. A user read a secret that was never theirs.

Seven more faults of 8a4a678 had the same root: a number, or silence, was taken for proof. Recovery had tests for each step, and none for sequences.

## What proves a history

These were reasoned, and the last was built.

| Option | Why not |
|---|---|
| Take a generation's first epoch from the wall clock | It is still a larger number, and a second recovery would have to wait days or outrun the clock. Versions hold the epoch in 48 bits |
| Each request carries the hash of its epoch | Exact, also for a fork with no recovery. But each process must keep the hashes of all epochs that can be asked for, and has none of those from before its start. [Added later](#a-rollback-keeps-the-id) |
| Each request names the leader that wrote its epoch | As exact, and small. But a process whose feed lags would drop out at each change of leader |
| **A random id for each recovery, and the chain of hashes** | Chosen |

The id rides in `Cluster`, which every map, answer and archived object already had. Requests, updates, reports and commands carry 8 bytes of it, and the check on
a search's path is one comparison for each shard. Whoever passes the log on needs to know nothing of it.

The id says which history a process means, and the hashes say that its disk is of that history. The access table had checked hashes only as it loaded from
disk, and a copy from another process had none. A replica answered between opening and its first update. Now neither is used until it has joined the chain.

A lost history gets no further update, so nothing would tell its process. After 2 s of silence it asks a catalog. Until then it is only missing.

**A wrong guess.** The jump was first made random, to keep lineages apart. `TestTwoRecoveriesFromOneCopyShareNoEpoch` showed what that gives up: the old
term, milliseconds since the last entry, already keeps them apart for certain. It just doesn't put them in order. It stayed.

## A rollback keeps the id

Old copies of both etcd and the store, put back with no recovery, keep the id, and the log gives its lost epochs anew. Shard processes that ran on answered from
the lost entries for 2 s, or for as long as they were cut off. `TestProcessesThatOutliveARollbackNeverAnswerFromWhatWasLost` showed a lost push's text under the older commit's name.

So each request also carries the hash of its epoch, and a process answers only if its access table has that hash there. That is 10 bytes and one look into a slice.
The table keeps 8 bytes for each entry back to the snapshot horizon. The objection above was a process that has just started, and these were reasoned for it:

| Option | Why not |
|---|---|
| Trust epochs from before its start | The rollback may be to one of them |
| Refuse them | The visible epoch trails the head, so a healthy restart would leave shards missing, and a rolling one would end every export |
| Keep the hashes in the table's file and copies | A new record for entries that change nothing, and a file of an earlier release has none |
| Name the newest visible epoch, whatever is read | Fewer hashes, but two epochs in each lookup, and an export's is old too |
| **The catalog sends them with the head's hash** | Chosen. The process proves that its table reaches that head, which vouches for the rest. At most 2 MiB, or 87 minutes at the fastest pace |

The same fault had three more forms. A checkpoint or a push that was made from lost entries could be committed, so those commands now name an entry too.
A gateway forgot names when the leader changed, but a machine that is rolled back with its memory keeps its leader, so `Begin` now lists changes only from an entry that the log has.
And a replica behind its table could follow the new entries while the table vouched for the old.

**Left open:** a cursor or a snapshot names no hash. One from before the rollback reads the live log at that epoch, under today's rights.

## Silence is no proof

| Was | Now | Costs |
|---|---|---|
| A catalog served after 2 s without the store, so an old copy of etcd showed revoked code | It waits for the listing, or for an entry by another catalog, which must have had one | A restart of all catalogs during an outage of the store stops searches too |
| A backup took 4 s of a still archive for a stopped cluster | It needs a closed archive, or three new objects by one leader. Otherwise it copies what there is, and fails | A second more for each backup |

Two objects had seemed enough. But a leader that is catching up stores objects that end before its head, so those now have a kind of their own.

A note on the catalog's disk can't stand in for the store, since an old copy of the folder has the note too.

## What a loss takes back

A recovery can't know what the lost entries did, so it assumes the worst of each kind that it can act on.

- **Tokens** all end. One counter in `Meta` does that, with no pass over the rows.
- **Pending pushes** are all published. A publication is visible before any disk has synced it, so after a crash searches went back to the older commit for 4 s.
  Syncing before each publication would put an fsync in every push's path, and does nothing for a recovery from the store. The price is that a large pending push keeps its shards missing until it is indexed.

## Every good copy

After a crash every replica is a few heartbeats ahead of the archive, so all are set aside, and one bad bit in a checkpoint then cost a segment that two disks had.

Rewinding a replica would be best, since it keeps every location back to the horizon. But it can't prove that it passed through the recovered entry: it keeps only its last hash.
What needs no such proof is what names itself. A file is vouched for by the checkpoint's checksum, and content by its blob id.

The first version borrowed content only in a salvage, after the leader had called the shard lost. Its test failed: the twin with an empty disk salvaged first, and gave
up both repositories. Now a replica mends the checkpoint before it reports that it can't be restored, and the leader gives nothing up until all have reported.

The catalog's two checkpoints shared most of their objects, and no replica has the same files. Each now shares only with the one that it replaces, so a file is uploaded and
stored twice. A recovery stores two, and a new cluster's first is backed by the whole log.

## A backup tells the cluster of damage

A backup that met a bad object failed until the scrub came to it. A call to a catalog would be prompter, but a backup has only the store, and no secret or address.
So it leaves a note there, beside its receipts, which also waits for a cluster that is stopped. The note is only a hint: the catalog reads each thing as the scrub would,
so a stale or false one costs some reads. The price is one listing of the archive every 15 s. Keys that can't write get an error that says what to do.

## The campaign

The checker assumes that no answered write is lost, and a recovery may lose some. Teaching it which were lost would have made it as lenient as the system.
So the campaign holds the checker's writes from the moment that a step has its copy, and makes the writes that are to be lost under other names. Searches go on throughout.
The checker learns only that snapshots and tokens end.

| Binary | Seeds | Steps | Failed |
|---|---|---|---|
| 8a4a678 | 1 to 4, one round | 24 | Seeds 1, 3 and 4, with 219, 1,863 and 169 violations. Among them were code shown to those who had lost access, and lost pushes |
| 7234857 | 1 to 4, one round; 10 to 13, three rounds | 96 | None |
| feecc62 | 100 to 105, six rounds | About 200 | Seed 102, by the test's fault: it waited for damaged repositories to heal while it held their pushes |
| eb7bf5d | 100 to 107, six rounds | 288 | None |

An earlier run of seeds 100 to 105 is left out. Its binary was rebuilt under it with a newer segment format, and two clusters stopped on the mix. Give a long run `SPUR_TEST_BINARY`.

Seed 102 also showed what one bit can still cost. It hit a run of locations in the backup that had no other good copy, and so every repository on that shard needed a full push.

A seed fixes the steps and not their timing, so a failure may take several runs to repeat.

## `spur up` stopped answering, once in about 100 recoveries

That report had no log. Twenty clusters side by side on four cores then crashed or stopped, lost disks, and were recovered or restored: 444 times with 8a4a678, and 453 with
the fixes above. One failed, with 8a4a678, and recovery had no part in it. The gateway couldn't listen on its remembered port, and `spur up` gave up.

Reading the code showed how. `spur up` reserves a port with a socket that doesn't listen, which another `spur up` sees as free and can bind too. A cluster that has been stopped for some seconds
may find its port given to another, and both then believe it theirs. Each now also holds an abstract socket named after the port. Whether that was the reported case isn't known.
