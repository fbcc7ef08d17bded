# Calls on a full shard

## The problem

On [the deep cluster](the-deep-cluster.md#what-the-second-run-found) a replica didn't carry its 150 calls a second. A call took 5.5 ms of CPU and 3.9 reads, with a p99 of 433 ms. The goals are 0.3 ms, 0.6 reads and 15 ms.
That corpus is small, so some of its callers and owners had far more of a shard than any would at full size. One company's cluster has just such callers, so both mixes count.

**One full replica now carries its share on one machine, with a p99 under 15 ms for the full size's callers. The goals for CPU and reads are still missed.**

## The shard, and the two mixes

One real process imported the deep cluster's corpus with a thirteenth of the files in each repository (`corpus load --repos 525000 --mean-files 9`), which took nine minutes. So it has as many repositories, users and reader lists as one of those shards.
After `corpus age` it held 10.6 GB, 1.8 million blobs and about 7 million locations, in two large segments and two large runs. A shard in steady use has more segments, and costs more.

`shard record` asks the catalog for the views of the searches that would reach every shard, and `shard engine --recorded` times them on the folder. `shard replay` sends them to the running process.

| | Its own callers (`--own-callers`) | The full size's |
|---|---|---|
| The largest readers have, of the private files | 63%, in 6% of all calls | 0.6%, in 2.4% of them |
| The largest owner has, of the locations | 0.6% | 0.01 to 0.07% |
| The engine is asked | As by a cluster of 12: eight hits with lines, and no cut-off | As one of 2,000, with the worse end of the cut-offs |

A stand-in takes a caller's or an owner's place (`corpus/larger.go`). The corpus has no owner as small as most are at full size: a typical scope still has over a hundred files here, where it would have three. Ordinary members' files are overstated likewise.
The largest readers send a hundredth of the lists that they would, which understates their calls by perhaps 0.2 ms.

**What the mix alone changes is no gain of the product's.** With eight hits and no cut-off, c756a9ac took 4.35 ms for its own callers, and 1.63 to 1.70 for the full size's. Asked as one of 2,000, it took 1.05 to 1.16.

## Each change

These are milliseconds of the engine's CPU for 3,000 searches, with everything cached. The machine was very busy, so differences under 4% mean little. Rows with a range had both builds side by side, for three to six rounds.
Hits and charges were equal throughout, and so were the answers' digests wherever they were compared.

| Change | Full size's: mean | p99 | Own callers: mean | p99 |
|---|---|---|---|---|
| A popular blob's positions are found by interpolation, one tier at a time, and the indexes are asked after 12 failures | 1.05 to 1.16, then 0.90 to 0.93 | 9.3, then 6.9 | | |
| With that, a scope's docs replace its locations as candidates (dca47be5) | 1.14, then 0.49 | 9.8, then 4.0 | 4.35, then 3.42 | 128, then 115 |
| Colleagues share a group of lists, and updates follow the pages that changed (3c579aa4) | 0.49, then 0.44 | 4.0, then 2.4 | 3.42, then 1.36 | 115, then 12 |
| A group's docs stay joined with the public ones, and candidates' locations are asked for ahead (35c421a2) | 0.42 to 0.48, then 0.40 to 0.47 | 2.2, then 2.1 | 1.40 to 1.50, then 1.39 to 1.47 | 11.8, then 11.1 |
| The stored sieve is read in batches, rarest rows first | No change | | 1.27 to 1.32, then 1.20 to 1.24 | 10.8, then 9.7 |
| A team gets one group, though smaller teams' groups fit it too | | | 1.25 to 1.31, then 1.14 to 1.22 | 10.0, then 8.8 |
| A caller's doc that is public too takes no page of their mask | Adding their docs went from 7% of a profile to 5%, at the better end | | | |

### The whole process

It had one core and 2,400 MiB of cache, and took its share of pushes. Each run began a new process with no note of what was cached. The kernel had the files in memory, so no read waited for a disk, and the machine's load was 35 to 180 on 32 cores.
Before is c81d0b10 and after is a20a1478, which also has the cheaper planning and audits. The disk was crowded, so both sampled their owners' holdings, for 2 to 10% of the CPU. These answers weren't checked.

    spur-lab shard record --searches 70000 --seed 1 ...
    spur-lab shard engine shard/shard-0 --recorded searches.json --queries 45000 --answers answers.json
    spur-lab shard replay --answers answers.json --warm-up 30s --warm-up-rate 700 ...

| At 150 calls a second | Build | CPU a call, ms | Reads | p50, ms | p99 |
|---|---|---|---|---|---|
| The full size's callers, at the worse end of the cut-offs | Before | 1.85, 2.07 | 6.6, 6.5 | 2.2, 2.6 | 23, 47 |
| | After | 1.24, 1.21, 1.23 | 5.6, 5.9, 5.8 | 1.7, 1.6, 1.7 | 13, 9.6, 8.4 |
| At the better end | After | 0.86 | 2.7 | 1.4 | 6.7 |
| Its own callers, with three hits, no cut-off and a fifth of the warm-up | Before | 4.67 | 9.7 | 3.4 | 284, and five timed out |
| | After | 1.95, 1.85 | 9.6, 9.5 | 2.6, 2.5 | 24, 21 |

At 800 calls a second a call took 0.81 ms, with a p99 of 23. So a search of 2,000 such shards takes 1.6 to 2.5 core-seconds, where the goal is 0.6. The process takes about twice the engine's time for the same work, evenly over its profile, and we didn't find out why. [It is the processor's caches.](cold-calls.md#why-a-process-takes-twice-its-engines-time)
In both builds, the lab took 3 to 5 of 4,500 searches for too broad, supposing all shards to be like this one. One was `/loadOrStore|load_or_store|LOAD_OR_STORE/`.

### Scopes

A search with `org:` went by the scope's locations, or by up to 1,000 candidates from the whole shard. Each took a walk through its blob's locations, and in a corpus of forks and vendored code most blobs that a scope has are popular.
The docs of a scope were found only for large ones, and the cover that had been chosen before them stayed. Now they are found whenever that is cheaper than the cover, which is then chosen again.
Finding them goes through one table after another for 32 locations, so that the waits for memory overlap. A large scope no longer looks in the small segments that come with each push.

### Groups of lists

[Kept masks](kept-masks.md) were found by a hash of the caller's small lists. But a team that reads many repositories has tens of thousands of small lists, and each member has a few more. So nothing was shared, and each member's search
built masks of a million files, in 100 to 200 ms. That was the deep cluster's tail.

| Option | Outcome |
|---|---|
| The catalog sends a caller's lists by team | Not built. It changes the messages, and a list may name several of a caller's teams |
| Entries for fixed ranges of list numbers | Not built. A request would join dozens of bitmaps |
| Derive each member's masks from a colleague's | Not built. Each member would keep, and update, their own |
| **A run keeps groups of lists, and a caller who lacks a few files of one takes those lists out of it** | Chosen. It replaces the split into large and small lists, and the hashes |

A group is used only by a caller who has all of its lists, and the masks are the same whichever groups make them. Taking lists out is work on files that the caller can't read: under 4,096 positions, once, whatever the query.
So the time of such a search can tell that a colleague searched lately, and roughly how many more files they read in that run. It is not charged, and tells nothing of those files' text or paths. [That leak has since been closed.](bugs/time-told-how-much-a-colleague-reads.md)

Bitmaps are in pages, which forks share. So an update compares pointers, and reads only the pages that differ. A join takes the other's page where its own is empty.

## What didn't pay

| Idea | Result |
|---|---|
| Find a small scope's docs before asking the lists (in dca47be5, and taken out by a133c75b) | The median search with `org:` took 0.33 ms against 0.35 on the full shard, but 0.31 against 0.18 on four tiny ones, whose lists rule most terms out at once |
| Gather 6 or 56 candidates of a source, and not 22 | 0.41 to 0.50 and 0.48 to 0.54 ms, against 0.43 to 0.50 |
| Test up to 16 or 128 of a blob's events in order, and not 48 | 0.39 to 0.50 and 0.42 to 0.47 |
| Gather eight times as large a source under a cut-off | 0.46 to 0.50 |
| Look for a large reader's private paths in the index of paths | Not built. It would end the sieve's cost, but the time would then tell how common a gram is in hidden paths |
| Store the sieve by row | Not built. A large reader would miss the processor's cache an eighth as often, but a cold member would read five times the bytes |

On four shards of 22 MB, the mean went from 0.31 to 0.36 ms to 0.29 to 0.33, and the p99 from 1.6 to 1.3.

## The floor, and what remains

[The floor](cost-of-a-search.md#the-floor) is about 0.08 ms. At the worse end of the cut-offs a call takes five times that, and at the better end three times. The profile is flat again.

| Share of the engine, for the full size's callers | |
|---|---|
| Opening, sampling and intersecting lists | About 45% |
| The caller's masks, mostly for members' files that the corpus overstates | 10% |
| The index of paths, and the sieve | 9% |
| Walking blobs' locations | 7% |
| Parsing and planning; reading and matching text | 6%; 4% |
| Copying out of the cache, within those | 10%, nearly all of it the wait for memory that any first read has |

- **Reads.** With 2,400 MiB of cache and 65,000 searches before, a call made 3.6 reads at the worse end and 1.1 at the better. Three quarters are lists, of which the two segments have 7.6 GB, and an eighth text. [Policies hardly differ](larger-than-memory.md), so only fewer segments or tighter cut-offs would help.
- **A reader of a million private files in one shard still pays for each,** about 2.5 ms a call to sift their paths. Their first search after a large merge builds the group, which took 100 to 200 ms before and wasn't timed alone since.
- **The slowest 1%** are alternations with `.*`, and common words with `path:`. They take 4.5 ms on average, and the worst of 15,000 took 50.

## Wrong guesses

We took "bringing kept masks up to date" for the cost of pushes. It was mostly the first build of each colleague's masks, which went through the same code.
We expected the cache's copies to be removable. Rows are a few bytes, and the time is the miss, wherever the bytes are read.
