# A cluster of 188 shard machines

These runs came before [owners of ranges](owners-of-ranges.md) and [one budget for pushes](one-budget-for-pushes.md). [The manual](../docs/performance/width.md) has today's figures.

On 188 one-core shard machines, at 400 searches and 500 pushes a second, a search takes **28 ms at p50 and 95 ms at p99**, and none is refused.
The goal is a p99 of 100 ms on full-size shards. Here **a shard holds 30 to 60 MB, not 10 GB**, and there are 480 of them, not 2,000.
The only run of 2,000 shards on real machines that carried the peak was [on 3d6f28c](cluster-of-3d6f28c.md). [One machine stands in for that width](earlier-wide-runs.md).

## Setup

Each figure is one run on virtual machines with 4 GiB a core, whose speeds differ up to threefold. Their traffic passes through user-space
tunnels, so a packet costs more than on a real network, and their disks are as quick as a cache. The corpus is generated.
A wait runs from when its request was due, and a search that is refused or cut short counts as an endless one.

| Machines | Cores each |
|---|---|
| 188 for 480 shards, each with 2 replicas | 1 |
| 5 gateways | 4 |
| 3 catalogs, with etcd | 2 |
| 10 for Garage, as `deploy/garage.toml` has it | 2 |

Start each with `spur machine`, as in [operations.md](../docs/operations.md), with `--snapshot-age 1m --object-age 3m --checkpoint-every 1m`. Then, on each of two clients:

    spur-lab corpus load --server URLS --repos 140000 --part I/2
    spur-lab load --server URLS --duration 900s --weak 0.05 --part I/2 --out run
    spur-lab stages GATEWAY:8075... CATALOG:8073... SHARD:8100... --for 57s

The load is 14 GB, and the run's pushes bring it to 30.

## The peak

This is 96ce5c9, for the 15 minutes straight after the load. 5% weak regexes are added to the searches. Each figure is the worse of the two clients'.

| | Goal | p50 | p99 | p99.9 | p99 in each 5 minutes |
|---|---|---|---|---|---|
| An ordinary search, of 423,000 | 100 ms | 28 ms | **95 ms** | 163 ms | 81, 100 and **102** ms |
| A push is acknowledged | 1 s | 0.28 s | **1.03 s: a miss** | 1.8 s | 0.85, 1.21 and 0.98 s |
| A push is searchable | 2 s | 0.81 s | 1.59 s | 2.4 s | 1.40, 1.74 and 1.57 s |

No search was refused, cut short or lacked a shard, and none of the answers that the load checks was wrong.

Snapshots were forgotten, and checkpoints and deletes ran, all the while. But **the store was too slow for upkeep to keep up**. To spare
acknowledgements, upkeep was held to 5 to 90 MB a second from the fourth minute. It deleted about 20 objects a second, fewer than were made, and the log's
floor never moved, so the run **leaves out the trimming of the log**. That has [levelled off](steady-state.md#the-steady-state-on-one-machine) only on one machine, at 80 pushes a second.

| In the gateways, in the 13th minute, with the weak regexes | p50, ms | p99, ms |
|---|---|---|
| The catalog begins a search | 4.0 | 26 |
| The shards find hits | 18 | 63 |
| The catalog names the results | 0.2 | 10 |
| One call to a shard process: inside its handler; outside | 0.4; 6.0 | 8.7; 22 |

The median shard process used 0.23 cores at first and 0.28 at the end, and had 18 messages a second for pushes. A gateway used 1.0 cores, and the catalog's leader 0.5 to 0.6.

### Beside 3d6f28c

These ran one after the other on the same machines, with `--repos 50000` (5 GB) and `--duration 120s`. 3d6f28c had a relay on each gateway's machine. With the flags above its load of 14 GB stalled
on a store that answered 503, so here it took no checkpoints (`--checkpoint-every 30m`, and the default ages), which favours it. The goal is half of its p50 and p99.

| | p50, ms | p99 | Refused | Acknowledged, p99 | Searchable, p99 | The median shard process's cores |
|---|---|---|---|---|---|---|
| 3d6f28c | 45 | 145 | none | 0.45 s | 0.65 s | 0.24 |
| d69715c | 25 (**0.56 of it: a miss**) | 73 (0.50) | none | 0.66 s | 1.18 s | 0.22 |
| d69715c, for 20 s once `/readyz` said so after every process was restarted | 27 | 75 | none | 0.44 s | 0.96 s | |

So searches are quicker, and pushes slower.
On 68 such shard machines, with 136 shards and 5 GB, a run of 50 s had a p50 of 19 ms and a p99 of 63 (e3d636f).

## Above the peak

These followed, on the same cluster. Each is the worse client's.

| `spur-lab load` with | p50, ms | p99, ms | Failed or cut short | Acknowledged, p99 |
|---|---|---|---|---|
| `--searches 800 --duration 22s` | 40 | 252 | none | 1.0 s |
| `--pushes 1500 --duration 25s` | 1,128 | endless | **12.6%**; 0.14% of the other client's | 6.8 s |

**Three times the pushes overloads the gateways, and searches suffer with them.** The two slowest gateways' machines were about 90% busy, and 6% of answers lacked shards, and said so.
`spur-lab scenario burst`, from one client, which may itself have been overloaded, lost 3% of a run's searches to twice the searches, and was calm 5 s later.
After three times the pushes it was not.

## What one fault costs

This is 96ce5c9 on [the cluster](#setup) of 188 shard machines, at 400 searches and 500 pushes a second.

    spur-lab load --server URLS --duration 190s --weak 0.05 --part I/2 --out run
    spur-lab report run/samples-*.csv --from T1 --to T2

Each fault was made once and lasted 15 to 18 s. The figures are of ordinary searches and pushes, from both clients together, for that time and a few seconds more.
The goal is a p99 within twice the calm one.

| | p50, ms | p99, ms | Lacked shards, and said so | Acknowledged, p99 | Searchable, p99 |
|---|---|---|---|---|---|
| Before any fault | 29 | 81 | 0 | 1.2 s | 1.7 s |
| 9 shard machines cut off, with no twins among them | 39 | **351**, from the first 3 s | 0 | 1.1 s | 2.0 s |
| 200 ms added to the packets of a pair of twins | **219** | **436** | 0 | 0.7 s | 1.4 s |
| The same, to one gateway in five | 36 | **1,181** | 2 | 3.2 s | 4.0 s |
| A gateway killed, and started again | 33 | 123 | 3, before it had the map | 0.5 s | 1.2 s |
| The programs of the catalog leader's machine killed | 31 | 91 | 0 | 1.8 s | 2.3 s |
| **The whole run**, of 89,516 searches | 32 | **738** | 5 | 2.0 s | 2.6 s |

No ordinary search was refused or cut short, and no answer that the load checks was wrong. One weak regex lacked 4 shards as the machines were cut off.
Nearly every search needs one of each pair of twins, so a slow pair slows them all. The clients went on sending a fifth of their requests to the slow gateway, as a round-robin balancer would.

This benchmark makes the same faults on one machine, and also slows a gateway that only feeds:

    go test ./test/peak -run - -bench . -benchtime 1x -timeout 20m

## The highest rate

    spur-lab load --server URLS --duration 40s --pushes 50 --searches 800 --ramp-to 4000 --part I/2

This was measured for the release 8a4a678. On 30 shard machines of one core, with 64 shards, refusals began near **2,000 searches a second**. The slowest two pairs of twins were then 86 to 89% busy,
and the median machine 57%. Every unscoped search needs one of each pair, so the slowest pair sets the limit. The goal of 5,000 is missed.

## A sick host

These are from 11 machines at 100 searches and 200 pushes a second (b509f10), with each fault lasting 18 to 25 s. A slow disk has 30 operations a second.

| Fault | Search p99 | Acknowledgement p99 |
|---|---|---|
| One of three Garage hosts is paused | 91 to 131 ms | 0.5 s; **2.1 s** if the others read their metadata from it |
| An etcd member's disk is slow | 73 to 112 ms | 0.2 s |
| The same, on the machine that leads both etcd and the catalog | 569 ms | **1.2 s** |

With no fault, search p99 there was 81 to 94 ms. The goal for an acknowledgement is 1 s. With one member down and another's disk slow, searches go on and writes take seconds.

## A projection to 20 TB

This is arithmetic from one full-size replica of e3d636f, which was fresh and had no signed-in caller ([an aged one's waits are longer](../docs/performance/shard.md#the-whole-process)), and [a model of merges](../docs/performance/age.md), and leaves out the gateways, whose packets grow with the number of shard processes. At the peak, each of
4,000 replicas of 10 GB is asked about 150 times a second.

| | 1,000 machines of 4 cores and 16 GB | 500 of them |
|---|---|---|
| Each replica has | 1 core, 3.5 GB | ½ core, 2 GB |
| p99 of one replica; of the slowest of 2,000, if they are independent | 21 to 27 ms; 57 to 68 ms | 190 ms; 635 ms, or searches time out |
| Cores busy with searches and pushes, on each machine | about 1 | about 3 |
| Disk reads a second, on each machine | 3,200 to 4,400 | 14,000 to over 20,000 |
| Disk on each machine, and during merges | 35 GB, 70 GB | 70 GB, 140 GB |

The ranges are for real code in one segment and in ten, on a quick disk. On a real small machine the slowest of 2,000 came to 103 ms, before the gateway's and the catalog's time. So 1,000 machines
would probably miss a p99 of 100 ms, though not by much, and 500 wouldn't carry the peak.
The object store needs about 30 TB before its own copies, and must take several hundred writes a second.
