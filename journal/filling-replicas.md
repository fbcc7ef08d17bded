# Filling replicas

## The problem

A new replica restored its shard's checkpoint, and replayed the log from there. That failed in three ways soon after an import, when checkpoints are old or absent:

- [A resize on 2,016 shards](bugs/a-third-replica-flooded-the-store.md) flooded the store, and with it the pushes and the serving replicas.
- A full shard that lost its disk had gigabytes to index again, at 3 to 10 MB/s. Its first checkpoint takes 20 minutes, during which the replica wasn't saved.
- A split begins whether or not the parent has a checkpoint, so its halves replayed the import too.

## Options

| Option | Outcome |
|---|---|
| Add a few replicas at a time | Not built. The store and the cores would do the same work for longer, and a lost disk would be no quicker |
| Take checkpoints sooner and faster | Not built. [They yield to pushes](pacing-upkeep.md) for good reason, and a zone's rebuild would still read terabytes from the store |
| Have the leader's governor pace reads | Not built. With no twin a shard is missing, and must not wait at 2 MiB/s behind pushes |
| **Copy the twin's files** | Chosen. They are seconds old, nothing is indexed, and the senders grow with the cluster |
| **Narrow replays until the store has no queue** | Chosen for when no twin is up. It costs the replay nothing, since the store stays busy |

The copy is in `node/copy.go`, and the window in `feeder/window.go`. A half is cut from links to the files of its parent, which is in the same process.

- **A shard of under 1 MiB of text still restores from the store.** Its checkpoints never wait. That also leaves the tests of damaged checkpoints their subject.
- **A replica that is replaying may turn to a copy,** if its twin has a sixteenth more text. The first draft asked after two seconds. But twins can differ by a third in dead text, so a restart could have copied 8 GB. It now first replays for as long as a copy would take.
- **A copy doesn't read as merges do.** Those get 6 MiB/s while searches wait for the disk, which would be 22 minutes for a full shard.

## In miniature

    go test -tags stress ./test/repair -run - -bench Filling -benchtime 1x

This has 48 shards of 3 MB in six processes, no checkpoint, a store of 8 MB/s and ten pushes a second. It ran on four cores of a busy host.

Each cell has every run. The later runs of the two builds were side by side, and a push that fails counts as 30 s.

| | Time to fill, s | From the store, MB | A push's acknowledgement: p50, s | p99 |
|---|---|---|---|---|
| A third replica, before | 106, 217, 158 | 822, 1,687, 1,240 | 3.7, 9.6, 6.4 | 29, 30, 30 |
| With copies | 2.9, 1.8, 1.6 | 0 | 0.02, 0.07, 0.04 | 0.05, 0.18, 0.11 |
| Every disk lost, before | 207, 123 | 1,589, 936 | 5.0, 7.9 | 24, 29 |
| With copies, which can't help | 112 | 816 | 11 | 28 |
| With the window too | 107, 118, 123 | 837, 891, 948 | 0.6, 0.6, 0.6 | 2.3, 1.6, 2.0 |

So a replay with no twin still misses the goal of a second for pushes. It also reads several times the 150 MB of text, since each of three gateways reads the bundles. We didn't find out what explains the rest.

## A shard of 2 GB

It had 2.4 GB of files, from `corpus load --repos 10000 --mean-files 120`, and no checkpoint. Each replica had one core of a busy Xeon and 650 MiB of cache, and the kernel's cache wasn't limited. The traffic was `load --as-part-of 2000`. Each row is one run.

| | Time | Search p99, ms | Given up, all with `budget` |
|---|---|---|---|
| Two replicas, at 316 searches a second | | 59 to 282 in each five seconds | 3 of 12,700 |
| One loses its disk, and copies its twin | 37 s, of which 31 to copy and 4 to warm | 74 to 186 | 9 of 12,700 |
| Both lose their disks, and one replays the log | Over 200 s | | |
| One replica splits, at 157 searches a second | 265 s until searches turn to the halves | 74 over the run, and at most 156 | 3 of 52,264 |

At that rate a full replica of 8 GB is copied in 100 s. The twin bears both replicas' searches meanwhile, and on a slow core some of the costliest run out of budget. The split was stopped before its parent retired.

## Yielding to searches

[On 498 machines](a-thousand-machines.md#a-third-replica), a resize at the peak got 26% of searches refused for 19 s. A copy had only a fixed rate, which is more than a core that other tenants share has to spare.

Each piece now takes a turn in the lane of uploads, at both ends. That alone did half of the job, since encryption and the kernel's work are in other threads. So while searches arrive, a piece also rests 32 times as long as they wait for the process's cores beyond half a millisecond, and 40 ms at most.

Two real processes each had a third of a core, beside two busy loops, and 250 searches a second. `spur resize --replicas 2` had each send and receive 175 MB. The host was busy, and the runs were in turn. Before the resize, the p50 was 7 to 13 ms.

| | The worst second's p50, ms | The worst p99 | Time to copy, s |
|---|---|---|---|
| A fixed rate | 55, 71, 73 | 284, 325, 259 | 5.0, 4.5, 4.4 |
| Turns alone | 33 | 250 | 4.4 |
| Turns, and rests of 8 times the wait | 35 | 167 | 5.7 |
| **Turns, and rests of 32 times** | 26, 18, 12 | 113, 98, 68 | 6.0, 4.7, 4.6 |

With whole cores and 100 searches a second, the copy took 2.4 s, where it had taken 2.3. No search was refused during a copy in any run, so this shows the delay and not the refusals. A process that stays overloaded would take 22 minutes to send a full replica.

## A shard of 2.7 GB

This is one run of 8d289521, with 3.2 GB of files, 800 MiB of cache and 157 searches a second. [The deep cluster](the-deep-cluster.md#what-the-third-run-found) lost a full replica's disk.

| | Time | Search p99, ms | Given up, all with `budget` |
|---|---|---|---|
| Two replicas | | 82 | None of 2,410 |
| One loses its disk | 50 s, of which 39 to copy and 8 to warm | 72 | None of 11,340 |
| One replica splits | 231 s, with both checkpoints and the parent's retirement | 176, and at most 249 over 20 s | 25 of 37,865 |

The split's first cut took 48 s, and warming 51 and 58. By mistake Garage shared the replica's core, so its figures are too high. That may be why the slowest of its 54 pushes took 5.3 s.
By proportion a full shard would split in a quarter of an hour. **None has been split,** since that takes 36 GB of disk.

## What is left

- If the copied replica is its shard's uploader, its files aren't those of the last checkpoint, so its next one uploads everything.
- A shard that loses all its replicas before its first checkpoint still replays its import. Since this was written, [checkpoints have become quicker, and restores are paced](pacing-upkeep.md#a-full-shards-first-checkpoint).
