# What a search costs outside the index

**Problem.** Ten times tuned Zoekt's rate on 8 cores leaves 1.5 to 2 ms of CPU for a page of 100 files. At 1b9c769, the first commit that could search, it
took 3.8 ms, and half of that was outside the shards.

Figures are from `spur-lab bench rate`, with 16 clients, on one shard of 14 open-source repositories (974 MB), with all server processes on
8 cores of a 32-vCPU Intel Xeon VM. Other load kept the load average between 60 and 250, and the rate varied threefold between
runs. So we compared CPU a query, with old and new taking turns. The index and the catalog were improved meanwhile,
so one row's end isn't the next row's start.

## Steps that paid

| ms of CPU a page, three runs | Before | After |
|---|---|---|
| Pace every role's collector (d8f2a7a), all processes | 1.76, 1.75, 1.74 | 1.62, 1.58, 1.58 |
| Pack a file's lines into one field (35d15d1), gateway | 0.52, 0.52, 0.50 | 0.45, 0.43, 0.41 |
| Call the catalog through [mux](fanout-transport.md), gateway and catalog | 0.53, 0.51, 0.49 | 0.45, 0.45, 0.44 |

| Export of every match, three runs | Before | After |
|---|---|---|
| Ask for the next round while writing the last: exports a second, one client | 53, 46, 50 | 66, 54, 56 |
| Share texts, reuse memory, quote 8 bytes at a time: ms of CPU in the gateway | 7.1, 6.9, 6.1 | 5.5, 5.3, 5.3 |
| Let exports have all cores but one while nobody searches: exports a second | 236, 380, 290 | 386, 407, 290 |

A page ended at 1.05 to 1.2 ms (shard 0.65, gateway 0.39, catalog 0.06), and an export at 17 to 18 ms (shard 12, gateway 5).

**The collector.** A shard process with a small heap collected many times a second, and each time marked go-enry's tables
again. A fixed 64 MB of room, which the gateway had, would cost 13 GB on a host with 200 processes. So the room follows the rate of
allocation: a second's garbage, no less than Go would give and no more than 128 MB, or a quarter of a heap above 512 MB. All the processes
of a machine can allocate only as fast as its cores allow, which bounds their sum. Sixteen shard processes at 200 searches a
second had 50 MB each, with and without it.

**Lines.** Decoding and converting lines was a quarter of the gateway's CPU and half of its garbage: three allocations
a line from protobuf, at every hop, and more for the public types. Now a shard packs a file's lines into one `bytes` field, a
relay passes it on unread, and the gateway's strings point into it.

**Quoting.** The JSON library's quoting took 10% of a page and 15% of an export in the gateway. We now skip plain ASCII a word at a time, and
hand any string with more than tabs, quotes and backslashes back to the library. `BenchmarkEncodePage` went from 82 to 56 µs. On
real pages that step is within the noise (0.38, 0.47, 0.42 ms before; 0.38, 0.41, 0.38 after), and it is kept for exports.

**Export's cores.** Bulk work keeps to half of a process's cores, to leave room for searches. That was a ceiling of about 310 exports a
second even with no search in sight. The runs above are too noisy to size the gain of lifting it.

**Threads.** A relay's call costs 73 to 78 µs with 4 threads, 112 to 132 with 32, and 40 to 51 with one. The limit of four was
the supervisor's, so a relay started alone on a large machine lacked it. It is now the role's own. One thread is cheaper still,
but a relay also reads bundles, which would then hold up its searches.

## What didn't pay

**Profile-guided optimisation.** With the profiles of pages and exports from gateway, shard and catalog, a page took 1.08, 1.12 and
1.11 ms, against 1.05, 1.11 and 1.12 without. The hot loops are assembly, system calls and the allocator. It also recompiles every
dependency, which took 260 s of CPU. There is no `default.pgo`.

**Timers, contexts, logs and metrics** were our first suspects, and none is among the gateway's 90 costliest functions.

**vtprotobuf's aliasing decoder** wasn't built. Once lines are packed, all decoding is 11 to 14% of the gateway and under 5% of the whole, and
it would be a second generated decoder for every message.

**go-enry's 30 ms at start** stays. Go runs a linked package's initialisers before `main`, so only a fork, a copy or a second binary
avoids it ([linguist.md](linguist.md)).

## Winning back what ranking cost

With [ranking](ranking.md) and [checked reads](checked-reads.md), a page on generated text took 0.77 ms in the shard, against 3d6f28c's 0.52. We aimed to
get that back, and **didn't**: it takes 0.76 (0.73 to 0.78), against 0.52 (0.47 to 0.55), on an idle machine.
The rate went from 0.80 of the release's to 0.83, which is within the spread of the runs.

To see small steps, we ran two builds at once on the same 8 cores of a shared machine, each under `spur-lab bench rate` with the fixed
queries. Two copies of one build differed by up to 5%.

| Step | ms of CPU a page, before | After | |
|---|---|---|---|
| Arenas for lists, windows and cursors; lists of names opened without a trial window. Shard | 0.342, 0.328 | 0.316, 0.308 | Kept, though a later pair of runs gave only -5% and -2% |
| Advice runs a regex only on a term that has one of its marks. Gateway | 0.261, 0.248 | 0.246, 0.235 | Kept, though a later pair gave -3% and +4% |
| Finding the whole word also verifies the term. Shard | 0.317, 0.305, 0.369, 0.313 | 0.318, 0.304, 0.358, 0.311 | Dropped |

Setting up lists was most of a search's garbage. The trial window was meant to be on the stack, but an interface takes it, so it was on the heap.
Allocating fell from 12% of the shard's profile to 7%. We don't know why the idle machine shows less of that gain. Its queries are fresh ones, and its cache starts empty.

The third step was the one that the work on ranking had proposed. It probably fails because the matcher's second run is over a block that is already in the processor's cache. Of what is left,
intersecting lists takes 14%, copies from the cache 7%, finding a blob's locations 4%, and the table of blocks 3%.

**A large repository.** `toString repo:X` found the docs of all X's files anew for each search. And when the scan went by X's locations, the passes of the classes
still went through every repository's lists. Now those passes keep to the scope too. Runs and segments never change, so a process keeps up to 8 MB of such sets,
by run, segment and name. We asked for 23 common strings in each of FFmpeg and Mastodon (10,000 files each), on a shard of 654 MB on a shared machine. The answers were the same.

| ms | Median | Worst |
|---|---|---|
| Before, two runs | 8.7, 7.8 | 24, 42 |
| After, four runs, the first from a restart | 2.0, 1.8, 1.8, 1.6 | 13, 9, 6, 5 |

The first search of a repository after a merge still pays for finding its docs.

**Left as they are.** On that shard, warm, the estimates for `"the the the"` and `"this this this"` were 1.6 and 1.3 times what the whole scans were charged. An estimate extrapolates from
the first partitions, which hold source code. Sampling the later ones might mend that, but must count only what the caller can read, and wasn't built.
From a cold cache `"the the the"` was charged 289 ms, and warm 110, so the cache can decide a refusal. Without a price on reads, a hard regex would have a
[full shard's disk](larger-than-memory.md) until its timeout, so the price stays.
