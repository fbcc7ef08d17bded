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
