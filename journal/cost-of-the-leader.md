# What a push and a search cost the leader

## The problem

[At the full width](where-the-time-goes.md), an import ran at 165,000 files a second, and waited 790 ms a push for the leader. Its entries took 63 ms to apply, and its machine was 82% busy.
At the peak the leader's CPU rose from 1.1 to 1.8 cores once globs and a new hint had landed. Every search waits for the entry that is being applied.

The goal of 240,000 files a second is 3,750 pushes. The fold has one core, so it may take 267 µs a push, and it took about 300. Appends aren't the limit: an entry takes one command for each 200 µs of the last append, and overlaps the fold of the one before.

The figures below are from four cores of a busy Intel Xeon VM. None of these changes has been run on real machines yet.

## The fold

The old benchmark gave 55 µs, since its pushes had no shards, branches, readers or backlog. With those, `BenchmarkImport` showed that half of the fold was reads, nearly all of rows that don't exist.
Each row adds one change to the row above, and has three alternate runs.

| Change | An import, µs a push |
|---|---|
| None (d0aad7f8) | 174 to 186 |
| Single rows are read through one iterator, with the last level's Bloom filter. A write enters the indexed batch only if its table is then scanned | 130 to 147 |
| Rows under a new repository's id aren't looked for. Another core reads those of old repositories and of published pushes ahead | 98 to 115 |
| The entry's cache of rows is sized by its commands, and six memtables may wait for a flush | 94 to 99 |

What is left is flat. A push writes about 18 rows, and sorting them into the memtable takes a quarter of the time. That is the floor for this format: about 25 µs. Fewer rows need a new format.

**At the peak the gain is small.** `BenchmarkPeak` went from 268 to 281 µs a push to 241 to 272. A third of that is the memtable, and a quarter the chores of the snapshot horizon, which nothing reads ahead.
The benchmark's horizon passes an import's entries, as a real one does from six minutes after an import began, for at least as long as the import took.

Pebble stops all writes once a second memtable is full, and an import fills one in about two seconds. On starved cores the benchmark logged 20 such stalls in two runs. We didn't time the larger limit alone.

## The rest of the leader

`spur-lab width stand-ins` imported repositories of two files into 2,016 shards, and we profiled the leader for 15 s, at about 1,000 pushes a second. There were three alternate runs of each build. The second build also has other changes of that hour.

| The leader's CPU, µs a push | Before | After |
|---|---|---|
| All | 418 to 444 | 311 to 349 |
| The fold, of small entries in a catalog of 30,000 repositories | 130 to 134 | 110 to 115 |
| Growing stacks. Waiting writes outnumber a link's idle goroutines, so a new one now grows once, before it has any frames | 39 to 53 | 1 to 2 |
| Asking whether a push's objects are held, which is now done once for each object and epoch | 34 to 41 | 6 to 9 |

Two costs can't show at that rate, and we found them by reading.

- **With a gigabyte pending, each push's first read went through all pending pushes,** to add up its owner's. With 4,000 pending that took 158 to 164 µs, and now takes 10 to 11 (`BenchmarkGetRepoInAnImport`).
- **Those reads drifted to the leader.** They are hedged after 60 ms, a follower's fold took longer, and only a search moved them back. Now a push does too. This wasn't timed.

## Reads at the peak

| Change | Gain, alone |
|---|---|
| A list takes names from its index, and the hint for an absent `repo:` reads only the rows whose names fit | The hint's list takes 0.7 ms, where a whole page takes 9.5 (`BenchmarkListForAHint`, one run) |
| A glob is tried on a name before the access table is asked | Over a million repositories, 188 ms became 53 (one run) |
| A glob of over 20 ms goes to one follower, where all three catalogs used to work on it | Not timed |
| A catalog lets 512 MB of garbage gather, and not 128 | Not timed alone. Collections were 13% of the real leader's CPU, and are 2% here |

## Not changed

- **A gateway's work for each imported file** is a quarter zstd and a fifth parsing and hashing, with no other large part. The real gateways were 37% idle.
- **The steps of an acknowledgement.** With Garage on the same machine, being accepted takes about 90 ms, of which a third is the wait for the next entry. Halving that pace would save 15 ms of the real 429, and make twice as many searches meet a fold. The real p99 is the store's.

## The stall of eight seconds

Once, about five minutes after the wide cluster's start, all pushes stalled for 8 s. **We didn't find the cause.** Three runs with stand-ins looked for it.

| The run | Catalog's checkpoints | What pushes did |
|---|---|---|
| Ten minutes with default flags, 200,000 repositories and a folder as the store, on overloaded cores | 2 | Nothing that stood out from the overload |
| Seven minutes on three Garage hosts that share one disk, with 100,000 repositories | 2 | They took up to 3.2 s for about four seconds, as the second checkpoint ended. Garage's own calls timed out, it answered 503, and searches didn't slow |
| Five minutes of the same, with a checkpoint every 40 s | About 7 | Nothing at any checkpoint. There was one slow spell of two seconds |

So a checkpoint, and the trim of etcd that follows it, stall nothing by themselves at this size. Nor does deleting its folder: removing 400 MB delayed no sync by over 20 ms.
Two guesses remain, and the logs would tell them apart. Garage logs `Could not reach quorum` if the store stalled. The catalog logs `waiting for its disk` if Pebble did, which is now less likely.
