# Intersecting lists in batches

## The problem

Reading posting lists was over half of the engine's CPU on a large shard, and a third in a process of small ones. Lists were read forwards only,
through windows of up to 4,096 blocks. So each class's pass, each partition and each probe of one file opened a term's lists again, and
a file that waited in the queue carried its blocks along. A rank cut-off saved little, since passes sought past it. And opening lists
wasn't metered, so a long alternation kept its turn for several times its allowance.

## The design

- **A request finds a term's candidates in a segment once,** and all passes and probes share them, in any order. The state that files carried is gone.
- **A stretch of blocks at a time:** decode the rarest list there, and look for its blocks in the others. Stretches grow while a reader goes on in order.
  A list of up to 128 blocks is done at once, so most segments are ruled out before anything is set up. Bitmaps are intersected a word at a time.
- **A list's offset is worked out only if it is opened.** Most are only looked up.
- **A pass ends at its cut-off,** and a cover isn't gathered under one.
- **Reading lists goes on the meter,** [uncharged](charges-blind-to-private-code.md).
- Segments and runs with nothing public are passed over for a caller with no private code.

Windows are gone, so there is still one evaluator. It is plain Go, with bounds checks.

## What we measured

The shard held 6.2 GB of real code at 5.9 M locations, in one segment. Builds took turns on one core, 200 queries at a time, and gave the same answers to 4,000 queries.
The machine was overloaded throughout, so this page has counts, and says of times only which was less.

| For an ordinary query, with cut-offs and 700 MB of cache | Windows (da7538c) | Batches (a7c6071) |
|---|---|---|
| Copies from the cache | 634 | 368 |
| Reads from disk | 12.6 | 12.3 |

Every class of query took less CPU. In `BenchmarkSmallShards` the gain was smaller, and by 7e517a1 allocations had fallen from 245 a request to 197.

Every list of a literal is now used, so we tried how many it should have:

| Least and most lists | Reads a query | Copies | CPU |
|---|---|---|---|
| 5, 7 | 17.2 | 439 | not timed |
| **6, 10** | 12.3 | 368 | |
| 8, 14 | 12.3 | 377 | the same |
| 12, 20 | 12.5 | 395 | the same |

We had guessed that fewer lists would mean fewer reads. They mean more false blocks, each of which is a read.

## What went wrong

- Checking a small segment's blocks against their exact slots was at first a third of a small shard's CPU. Segments in memory are merged every second, and each merge
  forgot the slots. A merge now hands them on, and the index of paths does without them.
- The first batches allocated more than windows had, 279 times a request. Streams, sources and iterators now come from arenas.
- The hint for an empty answer was a sixth of a cheap query, in finding that no lossy file had the query's language. A run now keeps the labels of those files.

## What is left

A small shard's profile is flat, and nearly all misses of the processor's cache: the directory, the first list, a blob's locations. Parsing and planning are a tenth.
On the large shard, half of the CPU goes to `foo.*bar` and to alternations that hold one, whose words are common and often share a block.

Probing is a fifth of that profile, and wasn't tried in assembly. Running DFAs is about a twentieth, so one that skips pairs of bytes wasn't built; the backward DFA only got a fast loop.
None of this much helped the hard queries, which are refused
for the text that they read.
