# Searches while etcd is sick

## The problem

With one member of etcd down and another's fsync at 450 ms, [81% of searches failed](slow-disks-and-paused-hosts.md#etcd). The two members elect each other without end. The catalog's leader
holds [its lease](begin-read.md) only after an append that took under 400 ms, so it had none. And a read of the log's head needs etcd's leader, and a round that waits behind the follower's fsync.

A search must still see every change of access that was answered, and every commit that any other search has shown.

## Options

| Option | Outcome |
|---|---|
| An election timeout of 3 s | Run earlier: 72% still failed, and every lost leader would stall searches for 3 s. |
| Tell Raft by a side channel that the slow member is alive | Not built. It would end the elections, but each read would still wait for up to two fsyncs. |
| A longer lease | Not built. The leader drops it during its own append, since a follower may show that entry first, and here it is always appending. |
| Ask the other catalogs what they have applied | Not built. The dead machine usually has one, and their number isn't fixed, so there is no majority to ask. |
| Serializable reads from a majority of members | Not built. They would work with any etcd, but wait while a member flushes its database, and a restart can take back what it had applied. |
| **Members remember what catalogs were given** | Chosen. |

The wrong assumption was that a read needs the log's head. It needs only the newest entry that **some catalog has acted on**. An entry that is committed and that nobody has received was never answered or shown.

So a catalog tells a majority of members an entry's position before it applies it, and a read takes the newest of any majority. Members keep that in memory. It needs no leader, disk or clock, and
costs each entry one more round trip. A member that restarts begins with its own head, which it has once it has applied a write of its own.

Two details keep it safe:

- A catalog that fails to tell a majority gets the entry from etcd again. Retrying the old position could plant it in members that were restored meanwhile, and reads would wait for an epoch that isn't coming.
- Each answer names its member and their number, so a list with a member missing or doubled can't pass for a majority.

Each catalog still reads the true head a few times a second, which finds a rewound log.

## Repeating it

Start `spur up --etcd-members 3 --catalogs 3 --restart-after 1h`, kill one member, and run `spur-lab load` while another has a slow disk:

    strace -f -o /dev/null -p PID -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=450ms

Most searches failed before 86dad67, and none with it. The machine was too busy for its timings to be kept. `TestSearchesGoOnWhileEtcdCanElectNoLeader` is the fault's limit.

## What it doesn't do

Writes still take seconds while no quorum is well. An existing etcd has no witnesses, so there every read asks for the head, as before.

## Before witnesses

    spur-lab bench rate --server URL --data DIR --clients 1

CPU a query on one shard of 1 GB of real repositories, with no pushes, in two runs of 6 s. It includes the idle heartbeat.
This is 749bff1, with every search reading the head of etcd's log, as it still does with an existing etcd. Asking [witnesses](../docs/architecture.md#a-search) instead hasn't been measured.

| | Catalog | etcd |
|---|---|---|
| One client | 0.36 to 0.48 ms | 0.34 to 0.44 ms |
| At full rate (without `--clients`) | 0.10 to 0.12 ms | 0.09 to 0.10 ms |

At 5cfb6d2, [the loss of etcd's leader](../docs/performance/catalog.md#losing-a-leader) stalled a search for this long, in ms (median / worst of 5):

| Leader of | Killed | Paused | Cut off |
|---|---|---|---|
| etcd | 365 / 575 | 380 / 416 | 521 / 636 |
