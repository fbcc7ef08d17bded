# The steady state of the write side

## The problem

[The run on 190 shard machines](direct-calls.md#on-190-shard-machines) left three things open. An entry that carried a step of the snapshot horizon took 64 to 256 ms to apply, and searches
waited for it. Acknowledgements took 0.5 s at p99 through 5 gateways, and 1.4 s through 11. And no run had lasted until the log floor moved, so none had trimmed the log or collected for long.

## Short entries

`BenchmarkSteady` (894994a) plays the peak on the real state and leader, with all horizons moving. I expected one hot spot. The profile was flat: about forty reads and writes of Pebble for each
push, of a few microseconds each, and mostly cache misses in the memtable. So the length of an entry is its number of rows, and the fault was that a quarter of the entries did all the forgetting.

| Option | Outcome |
|---|---|
| A fixed step, with a pause after it (f0a1ac4) | The problem above. A smaller fixed step couldn't keep up with three times the peak. |
| Chores in a goroutine of their own | Not built. They decide which objects may go and which ids are free, so replicas must do them at the same point of the log. |
| **In every entry, as much as that entry added, and 256 chores more** (eb8b36b) | Chosen. It keeps up at any rate, and its length follows the entry's own. While it is behind, an idle leader goes on writing entries. |

Spreading the work makes the median entry longer, so some of it was removed too:

- An entry's chores share one row. Each had had its own to write and to delete.
- A push held every run of its tree again, and released the old commit's later. It now holds only its new runs.
- An entry reads each row once, and writes only its last value, in the order of the keys.
- A bundle's last release no longer looks for other holds, and a tree run's looks once.

A burst was a second cause of long entries: 1,000 commands and 2,000 pushes to publish were allowed. The limit is now 64 of each. A fixed 64 would carry only 160 pushes a second
on an etcd that takes 400 ms, so it grows with the time of an append.

Before this, one run at the peak had a p50 of 3.0 ms and a p99 of 13, or 21 while catching up. [The later figures](#entries-at-fc460bd) are about half of those at p99, and the median is level.
At three times the peak p99 was 44 ms, and **the backlog grew**: a horizon that was 80 s behind was 88 s behind two minutes later. What makes the few entries of 15 to 30 ms is not known. These turned out not to matter:

- **The collector's pauses** were under 0.4 ms, and Pebble never stalled a write, though the benchmark writes several times faster than the peak.
- **A memtable of 8 MB,** not 32, was within the noise in two pairs of runs. It has no commit.
- **A force-push of 2 million files** is one command that names 635 bundles, and takes no longer than 50 ordinary pushes. The catalog never sees files.

Still long: [a team of 100,000](catalog-with-age.md#teams) is one entry, and its history is forgotten in one step, since a step passes whole entries.

With 15,000 pushes pending, the leader had spent 46% of its CPU on decisions. Each went through every shard of every pending push, and a fruitless one was repeated 3 ms later. A decision now judges each shard
once, and a fruitless one is followed by a rest of nine times its length (5c356b6). That wasn't measured again. A search's report of lag still goes through all pending repositories.

## A floor that moves

The floor is the older checkpoint of the shard that is last. [Pacing](pacing-upkeep.md) had looked at the store's load alone, and held that one shard back in three ways.

**Turns went by chance.** A refused shard came back after 30 s and competed with all others afresh. In `TestNoShardWaitsMuchLongerThanTheOthers`, 2,000 shards want five times what the store takes, for four hours:

| Who begins | Uploads | Mean wait | Longest wait |
|---|---|---|---|
| Whoever asks while the store is free | 15,989 | 22 min | **3 h 57 min** |
| **Only those that have waited three quarters as long as the longest** (077eeb4) | 13,515 | 28 min | 44 min |

The price is 15% fewer uploads, since the store sometimes waits for an old shard to come back. A strict queue would wait for it every time. The leader keeps only the longest wait, so a new leader has nothing to recover.

**A checkpoint that didn't pay** could wait 12 turns, and was looked at only once a turn, which is 30 minutes in a full shard. Two such waits passed the object horizon. It now waits 6 at most, and is looked at
every 30 s, which also finds the moments before a merge at which it pays. Small shards may upload up to twice as much for it. Full ones never wait, and [their model](../docs/performance/age.md#merges-and-uploads) assumed that.

**A twin that was refused** began its count of turns again, so a busy store could keep it out for ever. It now keeps its place (54dcb07). An uploader that is only waiting has waited longer, and goes first.
`TestTheLogIsTrimmedWhileAnUploaderCannotReachTheStore` covers the twin on real processes. If no replica can write, [there is still no bound](pacing-upkeep.md#no-bound-on-the-log), and `spur drain` is the cure where the machines are the cause.

## Fewer objects through many gateways

Each gateway wrote a group every 40 to 150 ms however few pushes it had, so the store's work grew with the gateways and not with the pushes. I took Garage to be slow enough to hold the interval at 150 ms, and so
counted 147 objects a second for 11 gateways. **That was wrong:** `BenchmarkGateways` made up to 479 on a real Garage, which means writes of about 20 ms or less. So a gateway backed off only once the store was in trouble.

| Rule | Objects a second: 5 gateways, 11 |
|---|---|
| Twice the time of a write | 232, 346 to 479 |
| Twice that again for groups of under 16 (c9bf666) | 196, 324 |
| **Groups of under 16 are 250 ms apart on average** (c9d88de) | 90, 138 |

On a store that keeps up, this makes acknowledgements [slower](../docs/performance/pushes.md#objects-in-the-store): through 11 gateways their p99 had been 157 to 210 ms. It is chosen because each object must also be deleted, and the collector begins at 384 a second, with nothing left for checkpoints.

Not built: one gateway that writes for all would make the count constant, for another hop and a single point of failure. Small runs inside the catalog's rows would spare few objects, since most groups have one larger run.

**That the objects caused the 1.4 s is not shown.** That run also began 10 s after every gateway had restarted, so each repository's first push read its tree from the store, and its catalogs had the long entries above.
`spur_push_stage_seconds` now tells the three apart.

## An idle cluster's store

A tester saw one grow from 185 to 460 kB in 4 minutes. It is bounded, but high. The leader writes an entry four times a second, and a checkpoint of the catalog holds Pebble's write-ahead log, which grows until a memtable is full.
Memtables double up to 32 MiB, the open log is uploaded whole each time, and about 30 checkpoints are within `--object-age`.

One real catalog with the default ages ran for 44 hours on a virtual clock, with a store in memory, one repository, and four shards that committed an empty checkpoint every 5 minutes:

| Hours | 2 | 4 | 8 | 12 | 16 | 20 to 44 |
|---|---|---|---|---|---|---|
| Checkpoints, MB | 80 | 173 | 319 | 302 | 579 | 580 |

The archive stayed under 5 MB. A real `spur up` with short ages showed the same rise and fall for half an hour. A flush before each checkpoint would probably save most of it, for more compactions in a large catalog. It wasn't made.

## The steady state on one machine

    spur up --data DIR --shards 24 --nodes 2 --replicas 1 --gateways 2 --snapshot-age 15s --object-age 60s --checkpoint-every 10s
    spur-lab corpus load --data DIR --server URL --repos 2000 --mean-files 15
    spur-lab load --data DIR --server URL --duration 480s --pushes 80 --searches 2 --access-changes 5

This is one run of fc460bd, with a folder as the store, on three cores of a 32-vCPU AMD EPYC VM with a load average of 7 to 29. **It is a sixth of the peak's pushes,** as
200 a second were too many for those cores. [The metrics](../docs/monitoring.md#does-upkeep-keep-up) and the folders were read every 30 s.

| After | 2 minutes | 4 | 6 | 8 |
|---|---|---|---|---|
| Entries in the log, past its floor | 4,382 | 4,625 | 4,498 | 5,303 |
| etcd's bytes in use, of a file that stayed at 2.2 MB | 0.8 MB | 1.3 | 1.2 | 0.9 |
| The catalog's sorted files | 1.8 MB | 2.2 | 2.2 | 2.4 |
| Bundles, trees and parts of checkpoints in the store | 2,328 | 2,552 | 2,646 | 2,511 |
| Objects deleted so far | 1,109 | 4,086 | 7,225 | 10,468 |
| The store's bytes ÷ those of the shards' disks, which grew from 379 MB to 947 | 2.3 | 2.2 | 2.3 | 2.3 |

The log was never over 6,003 entries, or 12 turns. Pushes were acknowledged in 254 ms at p99, and searchable in 395 ms.

## Entries at fc460bd

The real state and leader run on a virtual clock, with 2,000 shards and an entry every 60 ms. Beside the pushes there are 67 checkpoints a second, changes of access and
collection, and all horizons move. An export then holds them for a minute, and they catch up. Times are the CPU of the thread that applies.

This is fc460bd, on three cores of a 32-vCPU AMD EPYC VM with a load average of 10 to 15. A core's speed varied about twofold, so a range is of two runs.

| ms | p50 | p99 | Longest |
|---|---|---|---|
| 500 pushes a second | 2.6 | 5.2 to 6.1 | 7 to 14 |
| The same, catching up | 3.1 to 5.7 | 6.8 to 11 | 19 to 30 |
| 1,500 pushes a second | 13 | 25 | 36 |
| The same, catching up | 17 | 32 | 50 |

**The aim of 10 ms for the longest entry is missed.** At 1,500 a second the benchmark's entries have 90 pushes, which a catalog would split at 64. The minute's backlog is
gone within a minute at the peak, and three quarters of it at three times the peak. The entry that accepts a force-push of 2 million files took 3 to 8 ms at the peak.
