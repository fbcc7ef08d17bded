# A paused store host, and a slow disk under etcd

## The problem

A dead machine cost 3d6f28c little, but a sick one cost seconds. With one Garage host paused, an acknowledgement took 4 to 6 s at p99 on
the large cluster. With one etcd member down and another's disk at 30 operations a second, searches got 503 for as long as that lasted.

All figures here are from 11 virtual machines (3 of Garage, 3 with a catalog and etcd, 2 of shards, 2 gateways, 1 client) at 100 searches
and 200 pushes a second. Each fault lasted 18 to 25 s, and each cell is one run. A capped disk takes about 450 ms for an fsync.

## The store

| Acknowledgement, p50 / p99 in ms | Host 0 paused | Host 1 | Host 2 |
|---|---|---|---|
| 3d6f28c | 655 / 1,995 | | |
| A late host is silent (96dfef1) | 847 / 12,069 | | |
| **Only one that answers nobody is silent** (b509f10) | 96 / 481 | 98 / 500 | 778 / 2,088 |

The clusters differ between rows, so the columns aren't the same fault. What matters is whether the other two hosts use the paused one as their
peer for metadata. If they do, every request to *any* host waits Garage's `rpc_timeout_msec`, 500 ms, once for a PUT and two or three times for a GET.
That is the first and the last cell with a p50 over 600 ms.

3d6f28c gave a late host its whole share of requests again after 5 s, and waited 1 s before it hedged a write. Now a host that isn't quick gets one
request every 2 s, and the wait is 250 ms.

**What failed.** The first version called any late host silent. When all three were late, the paused one was no worse than the others, so it got a third
of the requests. The hedges had all been spent on hosts that were merely slow, so those requests waited until they were given up, 11 s later.
A host is now silent only if it has answered nobody meanwhile. A hedge from such a host to one that has answered is free, since it adds no load.
Making that test at every later look too failed `TestAStoreThatIsSlowEverywhereGetsFewHedges`, with 84 hedges in 200 calls, because slow answers
trickle in and look like one silent host.

**The worst case is no better,** and no client can mend it: a push that reads a tree and writes a bundle waits for three or four timeouts.

| Option | Why not |
|---|---|
| `rpc_timeout_msec = 150` | It also bounds each synced write of a block, which a busy disk would fail. Not run. |
| Garage's `degraded` mode, which reads from one host | It has no such wait. But one host's listing may then lack the newest objects, and both recovery and the collector's check of ownership trust a listing of the archive. Taking the union of several hosts' listings might make it safe. Not built. |

**Back-off is ours and not the library's.** minio-go retries a PUT under the same name, which [loses data on Garage](s3-client.md#the-hedge-that-lost-data).
**A role is asked for with a flag.** The usual chain falls back to the machine's role when keys are missing, which would send that role's
token to whatever endpoint was named.

## etcd

| Search p99; acknowledgement p99, in ms | A follower's disk | That of etcd's leader | That of the catalog's leader |
|---|---|---|---|
| 3d6f28c (roles not recorded) | 33; 173 | 278; 714, or 38; 409 | |
| The lead moves after two slow probes (96dfef1) | 412; 549 | 2% refused; 1,726 | 275; 2,124 |
| **It moves during the first, and a follower answers hedges** (b509f10) | 73; 194 | 112; 224 | 569; 1,181, as it led etcd too |

Raft gets past a slow follower, but a slow leader holds up everything, so etcd's leader now times an fsync four times a second and passes the lead
to a quick disk. Waiting for two slow probes took over a second, which was the whole harm.

The 2,124 ms was our own doing. So that recovery finds every answered write, a catalog syncs its disk before it answers. Waiting less would
have weakened that promise. Instead a follower that has applied the command answers the client's hedge, after its own sync.

The refusals were the gateway's: searches that waited for the catalog held their places, so one busy address looked like a flood. They now give the place back.

**One member down and another slow was still an outage.** No quorum is well then.

| | Searches that failed | Acknowledgement p99 |
|---|---|---|
| 3d6f28c | 82% | 11.7 s |
| etcd flushes its database every 2 s, not 100 ms | 81% | 19.1 s |
| The same, with `--election-timeout 3s` | 72%, nearly all those needless refusals | 4.2 s |

We guessed that etcd's flushes were using up the disk, and that sparing them would do. The cause is that an fsync outlasts the election timeout, so
the two members elect each other without end. A timeout of 3 s stops that, but then a lost leader stalls searches for over 3 s, where it now costs under one, and
that fault is far commoner. The default stays. Detecting a dead leader apart from Raft, and forcing the election, would allow both. It isn't built. Searches later got past this fault [by another way](witnesses.md).
