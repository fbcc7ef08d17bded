# Restarting in batches

**The problem.** The status vouched for one host at a time. At one to two minutes each, 1,000 machines would take an estimated 17 to 33 hours.

## What a batch is

| Option | Verdict |
|---|---|
| A zone | It needs no placement, so a gateway of 5d20ddae would have done. But a cluster may have no zones, and a zone may hold most of the gateways |
| Any set that leaves each shard a replica | A survivor could lose all its twins, and get twice its load |
| **Hosts that share no shard,** with limits for etcd, catalogs, gateways and each survivor's load | Taken. Each host joins the first batch that admits it. Every part of a batch is safe too, so the command can cut them as it likes |

In a model of 1,008 machines in a ring, with five etcd members and 15 gateways, that gives 5 batches with zones and 6 without. At the default of a tenth of the hosts, it is 14 and 13 steps. So an hour allows four minutes for each.
The time for a step on real machines is not in this model. On loopback addresses, 25 `spur machine`s went from 5d20ddae to this release in 5 steps, each whole within 5 s.

We expected three batches there, one for each zone. But 5d20ddae had placed those shards, and some machines had all their twins in one zone. The limit on a survivor's load split those.

## On real machines

Twelve virtual machines of one core went from 5d20ddae to 05c32b9d: three with a catalog and etcd, three gateways, and six with 12 shards and 277 MB. They served 20 searches and 20 pushes a second, and the checker. Each step stopped the first line of `spur restart plan`, and ended with `spur restart wait`.

| Step | Hosts | Whole again after, s |
|---|---|---|
| 1 | A gateway | 7 |
| 2 | A catalog and two shard machines | 23, waiting for a shard process to serve its replicas. We don't know why |
| 3 and 4 | A catalog, a gateway and two shard machines | 8 and 7 |

`spur upgrade finish` followed, and the load went on for 54 s more. **None of 2,869 searches was given up or lacked a shard, none of 2,486 pushes failed, and the checker found no broken promise.** The p99s were 106 ms for a search, and 0.94 s to acknowledge a push.
The load tried another gateway when one refused its connection. The checker doesn't, and had no connection to each for up to 3.7 s. `--stop-notice` and a real balancer weren't tried. A later power cut took the logs that would show whether twins downloaded.

The rehearsal's checker reported broken promises, since it used topics and subgroups, which 5d20ddae lacks. It needs `--groups=false` there.

## Beginning from 5d20ddae

Its status lists neither placements nor gateways. So no batch of two hosts can be proved safe from it, and hosts go singly until one upgraded gateway answers. That gateway plans from an old catalog and old shard processes.
A second planner in the client, by zones, was designed and dropped: it could have stopped every gateway but one.

## Knowing that a host is back

A hook that asks for a reboot returns while the host is still well. So the hook's exit proves nothing, and each process now tells when it started. That time is only compared with its own earlier value, so clocks don't matter.

| How to resume | Verdict |
|---|---|
| With no state, from a time that the operator gives | It compares clocks. And a catalog or gateway that is down leaves no trace in the status |
| A list of finished hosts | Wrong after a crash between the hook and the write |
| **The processes as they were first seen** | Taken. Progress is worked out from the status each time |

Rereading found one hole. A release that never starts leaves its batch down, the replicas are rebuilt elsewhere after ten minutes, and the cluster is whole again. The restart would then have gone on, and lost every batch in turn. Each host must now have its roles back.

The hook gets its host as an argument, with no shell. The name is also checked, since `ssh` has a shell behind it.

## Indexing once

A change of format had both replicas index all their text again.

| Option | Verdict |
|---|---|
| The first replica stores a checkpoint, and its twin restores that | The twin is out of service while it replays and warms, in the middle of a restart. And a checkpoint in the new format takes the place of one that going back needs. Not built |
| The twin adopts the other's segments as they are | Twins merge at different times, and keep different dead docs. Not built |
| **The twin merges the other's docs in place of its own** | Taken. It is the merge that follows indexing anyway, with other inputs |

One shard of Go's source tree (124 MB) in two replicas, written by 5d20ddae, was opened by `spur up` on three cores of a busy host. The two builds alternated, three times each.

| | Each indexes (81fadb3d) | One downloads |
|---|---|---|
| CPU of the first replica's process, s | 7.7, 7.1, 7.4 | 7.9, 7.4, 7.6 |
| CPU of its twin's, s | 7.7, 7.0, 7.3 | **1.7, 1.6, 1.8** |
| From the start until both are done, s | 11.8, 11.5, 11.5 | 14.7, 13.1, 13.8 |

So the twin's cost falls to a quarter, and the cluster's by over a third. Replicas that start together end a fifth later, since one waits for the other. In a rolling upgrade the twin starts later anyway.
The first batches' machines do all their shards' indexing, and the last ones none. Each replica still rewrites its own locations. No full shard was measured.
