# Overlapping faults at d69715c

These runs were the last check of that commit, on a large cluster and on one machine. Tests that were aimed at the code later broke promises that they had not.

## Overlapping faults on 188 shard machines

This is d69715c on [the cluster](cluster-of-188.md#setup), loaded with `--repos 50000`, in one run of 10 minutes. Both clients played the peak and checked [the promises](../docs/promises.md):

    spur-lab load --server URLS --duration 600s --weak 0.05 --part I/2 --out run &
    spur-lab check --server URLS --searchers 2 --duration 600s --snapshot-age 1m --settle 150s --seed 9321   # the other: --seed 9322 --starved

| Fault | Where |
|---|---|
| 24 power cuts, which drop unsynced writes | Shard machines 21 times, also both of a pair of twins. The catalog's leader twice, and once all three machines of the catalog and etcd |
| 4 partitions, 2 of them one-way | The catalog's leader three times, twice with a gateway on its side. Eight shard machines once |
| 10 pauses and 5 kills | Shard machines, gateways, Garage's hosts and the catalog's leader |
| 4 empty disks and an old one | Shard machines, also both of a pair, and the leader's machine |
| 3 damaged disks | 13 files of shard machines. Each of the 9 damaged replicas went out of service, and came back by itself |
| 3 slow disks, 2 slow and lossy links, 3 clocks wrong by 2 minutes | Shard machines, gateways, and machines of the catalog and etcd |

| | |
|---|---|
| **Broken promises** | **None**, in 87,216 pages, 5,515 exports, 2,620 counts, 11,104 pushes, 2,712 abandoned writes and 8,222 reports of lag |
| The peak's 280,957 ordinary searches | None was found wrong. **40% lacked shards**, and said so, since the faults often hit both twins. 1.2% failed |
| Answers that lacked over 40 shards | 3,476, of which 276 lacked all 480, though far fewer were down. They came around faults of gateways and catalogs, and throughout the 45 s in which one gateway's link was slow and lossy |
| Its 298,746 pushes | All landed, some after retries |
| The checker's longest time with no search answered | 10.4 s, when all three of the catalog's machines were off for 5 s |
| Its longest wait from acknowledged to searchable | 19 s, so the run never tested a lag of over 60 s |
| Afterwards | Every shard fully replicated, no repository damaged, and each checker's closing exports complete |
| `spur verify` | **No verdict.** It was stopped twice after over 3 minutes, on 52,000 repositories. It read about 190 pieces of trees a second, 8 at a time |

Garage's hosts lost no power, and no disk was full.

## On one machine

At d69715c, seventeen clusters of tiny shards ran at once on 16 vCPUs. The load average reached 90, so this says nothing of speed. A seed fixes the choices, and not how processes interleave.

    go test -tags stress ./test/faults -run RandomOverlapping -seed 9300 -rounds 14 -timeout 1h
    go test -tags stress ./test/faults -run Together -seed 9301 -rounds 15 -timeout 1h          # and seed 9302
    go test -tags stress ./test/faults -run Starved -seed 9303 -starvings 3 -timeout 1h
    go test -tags stress ./test/damage -run RandomDamage -seed 9304 -clusters 2 -damages 45 -timeout 1h
    go test -tags stress ./test/recovery -run RandomRecoveries -seed 9306 -campaigns 2 -rounds 1 -timeout 1h

All passed at their first try. They took 780 faults: kills, pauses, partitions, cut and broken links, empty and old disks, damaged bytes and recoveries.

| | |
|---|---|
| **Broken promises** | **None**, in 41,202 pages, 2,963 exports, 1,711 counts, 8,390 pushes, 3,456 abandoned writes and 1,947 reports of lag |
| Also right | 4,129 answers just after a revocation, and 6,774 pages in a known order |
| `spur verify` | Clean on all 16 clusters that end with it |

## Damaged bytes, at 48d1130

| Where | Damages | In use |
|---|---|---|
| A replica's segments, locations, paths and manifests | 912 | 726 |
| A shard process's access table | 110 | 79 |
| A catalog's database, with its list of garbage | 201 | 120 |
| Checkpoints, of which 99 were the catalog's listings | 551 | 224 |
| Bundles, trees and the log's archive | 537 | 286 |
| **All** | **2,311** | **1,435** |

"In use" means that a process complained of it, or was started on it. The rest were replaced or collected unread. There was **no wrong answer,
leak or loss** in 50,200 pages and 15,900 pushes, and full replication always returned by itself. The files are kilobytes, and checkpoints and
scrubs come every 2 seconds.

With `SPUR_TEST_BINARY` naming release 3d6f28c, all of the seeds 301, 303, 305 and 307 fail. One gave an answer that lacked 400 files and wasn't
marked partial; in the others a tree or a replica never came back.

Each cluster has 8 shards in 2 replicas and three catalogs, and runs the checker's load while collection goes on. Each round spares one good copy. In the
others it flips, zeroes, cuts, removes or rolls back parts of files, with processes running or stopped. Then damaged processes must answer alone, and
the store alone must refill every cache. At the end etcd is lost too. Without flags, as in CI, one cluster runs two rounds and that ending.
The campaign also has reads that fail, a gateway on a copy of the store, an old copy of etcd and a late write to the archive, which that run didn't.
