# Cold calls

This goes on from [cheaper calls](cheaper-calls.md). A call on small shards was to take 0.15 ms, and its slowest 1% were to go.
**A process that has just started or merged now takes about a fifth less for a call, and its handler's p99 is about two fifths of what it was. A warm process is no cheaper, so the goal of 0.15 ms is missed.**
We also found why a process takes twice its engine's time.

## Method

Two real processes held the same nine shards, of 25 MB and 21,000 locations at first, and took pushes at a wide cluster's rate for each shard. Each had one core of a busy AMD EPYC virtual machine.
A driver sent both the same recorded searches of signed-in callers, with terms from 450,000 repositories and 2% of weak regexes. It asked as an owner does: 300 calls a second, in batches 8 ms apart, each for four hits from four or five shards.
58% of calls found nothing. Hits, lines and charges were equal wherever they were compared. The driver isn't in the repository.

One build's CPU moved by half with the machine's other load, and the two cores differed by about 3%. So compare only within a row.

## Why a process takes twice its engine's time

**The processor's caches are lost between calls.** The engine's benchmark asks its queries back to back, and a process gets one every few milliseconds. Here the engine alone asked the same 1,500 queries of a full shard, with all of their pages in its cache.

| Before each query | µs of CPU a query |
|---|---|
| Nothing | 436, 439, 471, 323 |
| A sleep of 1 ms | 507 |
| A sleep of 5 ms | **735, 692** |
| A busy loop of 5 ms | **719, 581** |

A busy loop costs about as much as a sleep, so it isn't the waking of the core. We suppose that other tenants of the processor push out the code and the tables. The machine has no counters that could show that.
The gap gives a factor of about 1.6, spread evenly over the profile. Reads of pages from the kernel added a tenth, and packets and Go's scheduler take about 0.1 ms.

Small shards are the same. The engine took 0.22 ms, and the handler 0.4 to 0.5. At 300 calls a second a whole call took 0.66 ms, and at 1,100 it took 0.46. So a call gets cheaper as the load rises, and a figure from the peak understates the capacity.

## What the slowest calls did

| Cause | How we knew | Now |
|---|---|---|
| **The cache grew inside a search** | The first touch of a new 2 MB page took 4.5 ms, since the host supplies it in small pieces. The search held the cache's lock meanwhile. Such faults were 13% of a process that had just started. A real machine's cache went from nothing to 224 MB during the peak | Upkeep fills the cache |
| **Another call was long** | In an execution trace, the slowest 2% of calls ran beside other calls for most of their time | Brief calls pass |
| A collection of garbage | One took 14 to 27 ms, every 6 s at four times the peak's pushes. Three of the 17 slowest calls met one, and 0.3% of all | A little less garbage |
| The query itself | Weak regexes and alternations with `.*` read 1.7 MB, in 8 to 13 ms on every process | The same |

We expected merges, and found little. Apart from new huge pages, upkeep seldom worked for 1.5 ms without giving way. In the ten worst seconds on real machines, several were full at once, and most of those weren't merging.
The one that was full most often lost a sixth to a half of its core to its host.

## Each change alone

### Upkeep fills the cache (497d41b1)

While all of a process's files fit in its cache, a replica reads those of 1 to 64 MB whole, after it opens and after each merge. These are the first 12 s of searches after a start.

| | Before | After |
|---|---|---|
| CPU a call, µs | 927, 799, 822 | **682, 651, 702** |
| The handler's p99, ms | 11.1, 7.3, 7.8 | **4.8, 2.7, 2.9** |
| The wait's p99, ms | 16.0, 10.2, 11.6 | 11.5, 7.5, 10.6 |

The old build catches up in about 30 s. The price is memory that was spare: 551 MB of cache, where searches had taken 308 after 20 s. A full shard outgrows its cache, and gains nothing.

### Brief calls pass a long one (7edf267c, and the part that stayed in 80988927)

After about a millisecond, a call leaves its packet's line, and the others' answers stop waiting for it. It then waits while a briefer call runs, for 10 ms at most in all.
Both processes switched among the variants every 400 ms. Cells are the p99 of the brief calls' waits, and the p97 of the long ones', in ms.

| Calls a second | Before | It leaves the line | **It also waits** | It also yields its thread at each step |
|---|---|---|---|---|
| 400 | 7.5; 10.4 | 7.7; 9.8 | 6.9; 11.6 | 6.9; 10.3 |
| 700 | 13.5; 20.5 | 10.4; 15.3 | 9.3; 14.8 | 10.1; 15.8 |
| 1,200 | 10.4; 15.9 | 10.0; 13.8 | 8.7; 16.4 | 17.3; 33.1 |
| 1,200, on a busier machine | 18.0; 19.2 | 30.8; 19.7 | **19.3; 35.1** | 22.8; 35.4 |

So the gain is small, and the last row has none. We landed the yield first, for runs at 300 a second in which it took up to a quarter off that p99. On a busy core it was worse than nothing, and we took it out.

### A merge notes its lists in small pieces (6608982f)

A merge of 30 MB took one buffer of over 30 MB for the directory's notes, and 10 MB for the directory. The notes are now varints in pieces of 64 KB, and the directory is written as it is made. The files are the same.
With a sieve's batch kept off the heap, a process made 7% less garbage in 90 s, at five times the peak's pushes. That is one run.

## All together

8b12b132 ran with and without these changes, in turn, on 32 otherwise idle cores. The phase with searches alone comes just after the import, so the old build's caches are cold in it.

    spur-lab width real bin/spur --processes 36 --shards 162 --repos 3000 --searches 400 --pushes 40 --access-changes 2 --weak 0.05 --duration 8s

| | Before | After |
|---|---|---|
| Searches alone: p50; p99, ms | 5.9; 36, 6.1; 19, 5.8; 17 | **5.1; 15, 4.9; 14, 5.1; 14** |
| The shards' cores | 5.29, 5.13, 5.08 | **4.27, 4.21, 4.22** |
| With writes: p50; p99 | 6.0; 18, 5.8; 16, 7.4; 26 | 6.1; 20, 5.4; 16, 6.1; 19 |
| The shards' cores | 6.51, 6.41, 7.18 | 6.54, 6.17, 6.59 |

So the later phase is no different. Overload wasn't measured well: one pair of runs on three shared cores gave a capacity of 1,137 searches a second before, and 917 with the yield that we then took out. The client shared those cores.

## What didn't pay

| Idea | Result |
|---|---|
| Ask the processor for the hottest 256 or 512 KB of code, or 217 KB of single lines, as a call begins | The handler took 382, 412 and 472 µs, against 397, 394 and 452 |
| The request's buffers last in, first out; one leading list of each index of paths; preloading the locations of runs in memory. All together | 2% less in eight pairs, which is within the noise |
| Slices of 0.1 ms from the kernel, for 0.7 | The same waits, and 5 to 9% more CPU |
| No timers for the line and for held answers | 17 µs less, or 3%. But a call that is stuck would hold up others for good |
| One thread, with no timers | A third of the context switches, about the same CPU outside the handler, and a longer p99 |

More room for garbage wasn't built. Over ten minutes, the first touch of 256 MB more would stall a process for about as long as the collections that it saves.

## What stands in the way

A warm call takes about 0.6 ms here, of which 0.4 is the handler. Once the shards had grown to 48 MB, the average call evaluated a query in 18 segments with lists, 9 without, and 14 indexes of paths, counting each class's pass. It opened 88 lists, and made 246 allocations of 20 KB in all.

| Share of the handler | |
|---|---|
| The terms' lists in segments, with their preloading | 27% |
| Going through classes and candidates, and verifying | 25% |
| The caller's masks | 13% |
| Parsing and planning | 12% |
| Paths and qualifiers | 8% |
| Gathering short lists, and the rest | 15% |

Nothing there is repeated for each segment that could be done once: plans, grams and the caller's lists are shared already. What is left for each part is its own memory, which is cold.
A part can't be ruled out before its mask is made, since a right guess at private text would then take longer than a wrong one.
Only fewer parts for a search can close the gap: larger shards, or a cut-off for every search.
