# Peak load on 2,000 shards, at 3d6f28c

The layout, the queue and the index have all changed since. This was one run, on 156 virtual machines of 4 vCPUs and 16 GiB (mostly AMD EPYC; speeds differ up to twofold), and 4 more for the
clients. Their traffic passes through user-space tunnels, with a round trip of 2 ms or more.

| Machines | Run |
|---|---|
| 125 | 8 shard processes and a relay each: 2,000 shards × 2 replicas |
| 9 | a gateway |
| 3 | a catalog and an etcd member |
| 19 | Garage, with 3 copies, both fsyncs and `TCP_NODELAY` forced |

The corpus is generated: 287 GB in 41 M files and 600,000 repositories, 61 GB of it unique, with one file in 500,000 of them
and a monorepo of 2 M files of 1 KB. Snapshots were kept 5.5 minutes and objects 4, with a checkpoint every 7. Start each
machine with `spur machine`, as in [operations.md](../docs/operations.md). Then, on each of 4 clients:

    spur-lab corpus load --server URLS --repos 600000 --monorepo-files 2000000 --monorepo-file-bytes 1000 --part I/4
    spur-lab load --server URLS --duration 610s --part I/4 --out run
    spur-lab report run/samples-*.csv --from T1 --to T2

The tool's own checks of pushes and access bring the rate to 465 searches a second. A wait runs from when its request was
due, and a refused search counts as an endless one. None of the 282,000 answers was wrong.

![Waits over the ten minutes, with the faults marked](peak.svg)

## Without faults

These are the first 193 seconds. The first checkpoints, 59 GB, were being uploaded, and Garage was moving data to 13 of its
hosts, which had joined late. Collection ran, but no bundle was old enough to go.

| | p50 | p99 | Goal |
|---|---|---|---|
| **Search** | **37 ms** | **113 ms** | 50 and 250 ms: met |
| Refused or cut short | 1 of 90,215 | | under 0.1%: met |
| Push, to its acknowledgement | 0.39 s | 1.6 s | 1 s: **missed** |
| Push, to searchable | 0.73 s | 2.0 s | 5 s: met |
| Search, with 5% weak regexes added | 38 ms | 206 ms | 1.5×: **missed**, at 1.8× |

Of those weak regexes, 64 were refused as `too_broad`, after 46 ms at the median and 156 ms at most, having asked 16 shards.

Over all ten minutes, faults included, search p50 was 40 ms and p99 323 ms, and 0.37% were refused.

| Role | Cores on each machine | Memory |
|---|---|---|
| 8 shard processes | 1.1 | 1.6 GB |
| Relay | 0.34 | 0.5 GB |
| Gateway | 0.70 | 0.5 GB |
| Catalog: the leader; a follower | 0.89; 0.29 | 0.7; 0.6 GB |
| etcd | 0.1–0.2 | 0.1 GB |
| Garage | 0.9 | |

## With faults

Each fault lasted 12 s, and the table gives search p99 in ms over the 22 s from its start. Slow means 200 ms added to every
packet that the machine sends. The goal is 500 ms with no shard missing.

| Machine | Killed | Paused | Slow |
|---|---|---|---|
| Shard processes and relay | 119 | 107 | 116 |
| Gateway (clients fail over) | 108 | 119 | **missed** |
| Catalog and etcd | 256 | 369 | 157 |
| Object store | 110 | 116 | 121 |

A slow gateway takes its own delay for congestion. It answered 289 searches with 429, which is 1% of that minute's, and 9
with missing shards. The catalog that was slowed and paused was the leader. While a store host was killed or paused, an
acknowledgement took 4 to 6 s at p99.

With both replicas of 20 shards paused, unscoped answers counted exactly 20 missing, and p99 was 137 ms from the tenth second
on. Before that, 695 searches got 429. Pushes still landed, but 4% failed, as the store's disks had begun to fill: the run
wrote 2.5 times its unique content, before Garage's copies.

## Bulk load

The repositories took 474 s, which is **82,000 files a second**, including a stall of about 40 s while Garage's hosts
changed. New content is limited by the object store. Forks, which bring little, ran at 110,000 to 150,000 files a second, with the
catalog's leader the busiest part. One replica stores 0.96 times the unique content.

## The force-push, and the highest rate

The first run's store was full before these could be tried. They are from a second run on the same machines and shards, with
`--repos 60000`: a tenth of the repositories, and 8 GB of unique content. So the highest rate flatters the larger corpus.

    spur-lab scenario force-push --server URLS --before 20s
    spur-lab load --server URLS --duration 60s --ramp-to 1600

| At peak, rewriting 2 M files of 1 KB | | Goal |
|---|---|---|
| Searchable after its acknowledgement | 52 s | 60 s: met |
| Other pushes searchable, p99 | 1.8 s | 5 s: met |
| Search p99 | 132 ms, from 93 | 2×: met |
| Answers that mixed the two commits | 0 of 451 | |
| A one-file push to it afterwards, to searchable | 1.2× a small repository's | 3×: met |

Search p99 was 200 ms at 1,380 searches a second, and refusals began at about **1,500**. With this store far from full, an
acknowledgement still took 0.9 to 1.4 s at p99.

## A projection to 20 TB

This is arithmetic, not a measurement. Take 1,000 machines of 4 cores, each with one process and four replicas of 10 GB. A
replica is asked about 150 times a second at peak.

| For each machine | Cores | From |
|---|---|---|
| Requests, the log and the relay | at most 0.5 | one process and a whole relay above |
| Searching, with 16 GB for 37 GB of index | 0.9, and 3,500 reads a second | [one full-size replica](../docs/performance/shard.md) with 3.5 GB |

So 1,000 such machines should carry the peak. Half as many would miss the p99. Two things would have to change at that size: a gateway would make 500 calls a
search where it now makes 62, unless relays each serve a range of machines, and the object store needs about 60 TB before its
own copies.
