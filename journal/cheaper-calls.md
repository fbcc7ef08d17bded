# Cheaper calls

This goes on from [where the time goes](where-the-time-goes.md). 2,000 searches a second need a call to take 0.15 ms of a shard process, and it took 0.5.
**It now takes about a fifth less while the shards' cores are full, and no less otherwise. So the target is still missed,** and the transport isn't the cause. Nothing here has run on the wide cluster.

## A machine of that cluster, on one machine

Eight real processes had four replicas of 23 MB each. Their gateway was built to ask as a wide one does: in batches, for four hits, and with the lines of two. `spur-lab load --as-part-of 2016 --searches 600` drew its words from 450,000 repositories.
A call then took 0.41 to 0.51 ms and 28 KB, where the real machines' took 0.50 and 27, and the profiles were alike. Those builds aren't in the repository.

Builds ran side by side for 15 s on six cores of a busy Intel Xeon VM, with the same requests. Each row below is one such run, and two copies of one build differ by about 2%.

## The floor, and the gap

| For one call | The floor | Measured |
|---|---|---|
| Writes, with two calls in a packet | 0.5 | 0.53 |
| Threads woken | 0.5 | 4.2, of which about 2 are Go's monitor |
| Bytes in; out | A query and its view; its hits | About 150; 500 with three hits |
| The transport and Go's scheduler, µs | 15: [an empty call](fanout-transport.md) on one thread | About 60 |
| The handler, if it finds nothing (63% of calls), µs | 11: the meter's price for an absent literal's lists | 227, and **149 if it is run again at once** |
| The handler, with hits, µs | About 30, by estimate | 621, and 474 again |

So the floor is about 35 µs, or 18 ms of CPU for a search of 504 processes, which takes 220.

| Share of a real shard process at 3,000 searches a second | |
|---|---|
| Going through candidates, ranking, verifying and choosing lines | 27% |
| Choosing each shard's cover, and gathering short ones | 23% |
| Parsing and planning, of which a third is inside those two | 12% |
| The caller's masks | 7% |
| Staging and merging | 6% |
| Reading and writing calls | 5% |
| Go's scheduler; its collector | 4%; 2% |
| Allocating, inside all of those | 9% |

No function of ours takes over 5% by itself. **We took the handler for a wait for memory.** But a second run, with every line in the cache, takes two thirds as long. It is instructions, spent on each of the segments and runs of four shards.

## Each change alone

| Change | A shard process's CPU | Kept |
|---|---|---|
| A cut-off where a sample of 36 shards would put it | **−17%** | |
| One at about the 126th hit. A sixteenth of the shards puts it near the 176th | **−24%** | f4043ce1 |
| Two processes of 16 replicas, for eight of four | **−31%,** and −29% in a run that was overloaded | The operator's choice |
| Timer slack of 2 ms for Go's monitor alone | −4%, and 44% fewer wake-ups | No. Only a privileged process can set another thread's, and all threads' would slow Go's stealing of work |
| Each process pinned to a core | −1% | No |
| A list's visible positions are sampled without the heap | None, and 4% fewer bytes | b1e4b902 |

Those cut-offs came from an earlier run of the same requests, so the rows leave out the sample's own round.

## A cut-off while the cores are full

A call that finds its quota of hits takes three times as long as one that finds none, and one call in four does. The page needs a tenth of a hit from each. A cut-off spares that work, but costs a round, so small shards had none.

Now they have one **while most wide rounds wait 50 ms for some process's cores.** That is about what the round costs. On the real machines, one call in 1,000 waited 31 ms at the peak, 128 through a zone's loss, and 162 past the capacity. A round has 504 calls.

The sample is a run of neighbours from the gateway's own range. A sample of 36 scattered shards would add 36 calls, in packets of their own, to processes that the next round asks again. Neighbours add no call, and go with batches that leave anyway. A gateway that owns no range asks any run of them directly (bc4da1ab).

256 real shards of 4.5 MB ran in 64 processes on three cores, in turn, and the load generator checked the answers. The first pair offered 250 searches a second.

| | Before | After |
|---|---|---|
| 270 a second: given up | 8.9%, 2.8%, 15% | **0.2%, none, 0.03%** |
| Their p50, ms | 382, 102, 497 | 201, 37, 94 |
| 700 a second: good answers | 37%, 44%, 43% | 40%, 50%, 45% |
| Of about 9,000, ended with `budget` | 11, 9, 4 | **35, 9, 22** |

Stand-ins take as long with a cut-off as without. So for [simulated machines](simulated-machines.md) we built some that take 40% as long, which is our guess at a real call's gain. There were 192, seven times slower than usual, behind three gateways.

| Given up | Before | After | After, with stand-ins that gain nothing |
|---|---|---|---|
| At 150 a second | None, with a p99 of 612 ms | None; 478 | None; **738** |
| At 400 | 66% | 52% | 57% |
| The first seconds without a zone, at 115 | 5.2%, 5.8% | **13%, 7.3%** | |
| The zone lost | 5.1%, 12% | None, 0.6% | |
| The zone back | 25%, 16% | 5.1%, 1.1% | |

We didn't find out why the first seconds are worse. Searches with two rounds stay longer, so the limit on those in flight may refuse more until it has followed.

| Also tried or considered | Why not |
|---|---|
| The sample's delay counts toward the overload controller's | In the last two pairs at 700 a second, 46% and 41% were good, against 50% and 45% |
| Remember a popular query's cut-off | It needs no round. But a key from another caller's code, or from deleted code, would decide the rounds and the charge |
| Ask each process for fewer hits | With three, 8% of full pages need another round, and with two nearly all |
| Owners skip processes by a filter of grams | [Such filters](shard-summaries.md) take 6% of the text, so 80 GB for a range of full shards. They would also have to be exact at each epoch, for each caller |

## What sets the stand-ins' tail

The benchmark needs 32 idle cores. This was three sixteenths of it: three gateways of one core, and 192 stand-ins in two programs, with 260 searches and 94 pushes a second. We matched each search with every program's collections of garbage.

| | p99, ms | Searches that met a collection of the stand-ins' | Of the slowest 2% |
|---|---|---|---|
| As it is | 118, 113, 81, 115, 156 | 8 to 13% | **58 to 86%** |
| The stand-ins' programs never collect | 99, 86, 72, 64 | | |

**So about a third of that p99 is the benchmark's own.** A collection takes 50 ms, and slows all of a program's stand-ins at once. At the full size a fifth of the pairs have both twins in one program, so every search needs all eight programs, and no hedge helps. We left the benchmark as it is, so that its figures stay comparable.

We didn't find why its p99 rose from 250 to 275 ms. Its placement is that of 5d20ddae, and taking back the workers' larger stacks changed nothing in one pair of runs.

## Gateways

A real gateway collected about every six seconds. Marking was 6% of its CPU, or 0.4 s each time, and goroutines that allocate did two fifths of that. By that count a third of the rounds meet some owner's collection.

| Change | Gain alone |
|---|---|
| The cache of repositories' names has no pointers (43c5ee2a) | When it is full, a collection's marking takes 47 ms less, where the rest of a small gateway takes 60 to 85. A name takes about 0.5 µs more to recall. No benchmark here fills it |
| An old part is reviewed after a sixth of its age, and not every 5 ms (01a738eb) | By count, a part of 500 ms has under 32 timers where it had 95. They were about 3% of a real gateway past the capacity. It wasn't timed |

The caches of trees and of slices also have five objects or so for each entry, and may be next.

## 48 shards

5d20ddae and e3f5a5de ran in turn on six cores, driven by the former's `spur-lab`.

    spur-lab width real bin/spur --repos 600 --duration 10s --processes 4 --shards 48 --searches 200 --pushes 100 --access-changes 5

| | 5d20ddae | e3f5a5de |
|---|---|---|
| With writes: p50; p99, ms | 4.8; 26, 5.2; 31, 4.9; 31 | 5.6; 36, 5.0; 28, 5.2; 25 |
| The shards' cores: searches alone | 0.44, 0.48, 0.46 | 0.41, 0.41, 0.40 |
| With writes | 2.46, 2.55, 2.24 | 2.62, 2.50, 2.31 |

The waits differ by less than the runs do. Searches take 12% less of the shards' CPU than they did, and pushes about 6% more. That profile is flat too: staging is 42%, merging 16% and applying 6%.

## What stands in the way

1. **2,000 searches a second.** A call that finds nothing takes 149 µs of its handler with a warm cache, which is all that the target allows the average call. With every cut-off, a call takes 0.31 ms. A free transport would leave 0.25. Only fewer processes, or fewer parts in each shard, would close that gap.
2. **A p99 of 100 ms.** The shards are then half idle, and a call spends 0.2 ms in its handler. On [machines of one core](a-thousand-machines.md), a round of empty calls has a p99 of 36 ms on an idle cluster. At the peak, the way to an owner had one of 42, and the catalog's answer one of 58. A cheaper call doesn't shorten those.
