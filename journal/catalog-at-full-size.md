# The catalog with 40 M repositories

## The problem

The catalog had only run with a few hundred repositories. It must begin 400 searches a second in under 10 ms at p99 while
500 pushes a second land, at 40 M. `BenchmarkFullSize` asks that. Filling it through the log would take hours at the
measured 0.2 ms a push, so it writes sorted files directly, in two and a half minutes.

Figures are from a 32-vCPU Intel Xeon VM with a load average of 45 to 260. The first version is 5825e81.

## What it showed

**Reads waited for the log.** One read-write lock covered each entry, and an entry of 50 pushes takes 9 ms, spread over
Pebble's skip lists and block reads with no hot spot. A slow reader was as bad: it held up the writer, who held up all
readers. Each entry now issues an immutable edition, a Pebble snapshot with a copy of the small maps, and nobody waits.
With the [lease](begin-read.md), Begin's waits in ms were:

| Run | First version, p50 / p99 | Now, p50 / p99 |
|---|---|---|
| Side by side, both at `nice -10`, load 220 to 255 | 4.0 / 22 | 1.1 / 7.7 |
| Apart, at normal priority | 3.7 / 15 (load 45 to 70) | 1.2 / 38 (load 100 to 110) |

The second row says more about the machine than the code. An intermediate version gave 108 ms while a gigabyte was being
indexed beside it, and that is why the benchmark now reports how late its own timer is: 4 to 5 ms at p99. Only the first
row compares like with like. A quiet machine has not been tried.

**A repository's shards were most of its row.** That came from sums while writing the generator. Roaring spends two
bytes a shard, up to 4 KB, which for these sizes is about 15 GB. The shorter of gaps and a plain bit set is at most 251
bytes, and the whole database is 12 GB.

**Every checkpoint read every row**, to keep damage out of the store: 35 s of a core each five minutes. Now the blocks
of new tables are checked, 16 s if all are new. The first idea was to remember which files had passed. But a file can rot
after passing and be uploaded later, when leadership comes back. So the check follows the upload, and covers exactly
the files that weren't taken from the parent.

**The anchor nearly didn't fit:** 210 of 256 KiB. Past the limit, the entry that carried it would have failed with all
its other commands, and etcd would never have been trimmed again. Compressed it is 53 to 106 KiB, and one that is too
large now fails only its checkpoint. A list of files in the object store would have no limit, but one more object to hold
and to lose. It will be needed somewhere past 2,000 files.

## Found by reading, not by measuring

- The access table was copied whole under the lock for each shard process that started: 175 MB each, and a thousand may
  start together. It is now sent a page at a time, each page wound back to one epoch from the table's history.
- A reader of that table took its lock for any repository changed in the last six minutes, which after an import is all
  of them. It now does so only if the change is newer than the search.
- Twice a second, balancing looked through every process for every shard, even when all were even.

## Left as it is

- A later page counts lag over every push since its snapshot: 150,000 after five minutes at peak. It holds up nobody else now.
- Ids of reader lists are never reused, so the access table grows by 4 bytes with each new set of readers. It is also on
  the Go heap, where it counts toward the collector's target.
- How much compaction rewrites between checkpoints over days is unknown. A minute doesn't show it.
- No replica moves between the processes of one machine, so processes added to a cluster with only as many machines as replicas stay empty.

## Waits at 3d6f28c

The command and the database are in [the manual](../docs/performance/catalog.md#at-full-size). For a minute, one catalog takes 400 searches, 500 pushes and 20 changes of access a second over TLS, open loop, with
reports from 1,000 shard processes. Users and pushed repositories are uniform, which is the worst case for caches. The
clients are in the same process, shards are never behind, and the log is in memory, with 1 ms added to a read and 3 ms to an append.

| Wait, in ms, from when the request was due | p50 | p99 |
|---|---|---|
| The benchmark's own timer, which the rows for requests include | 0.5 | 5.1 |
| **Begin a search** | **1.1** | **9.5** |
| Name a page's 50 repositories (from the call) | 0.7 | 6.2 |
| Accept a push | 69 | 130 |
| Push searchable | 270 | 338 |
| Change of access in force | 185 | 221 |

**Without `nice`, on this busy machine, Begin's p99 was 38 ms.** The database was in
the page cache; a smaller machine adds a disk read for each cold row. Writes mostly wait for the 100 ms between a large cluster's entries.
