# What a call costs on four shards of 22 MB

**The goal was to take a call from 0.5 ms to 0.15. It fell by a sixth.** We expected the cost to be in calls that find nothing. Two thirds of it is in the third of calls that find something, and nearly all of those hits miss the page.

## The problem

At [the full width](where-the-time-goes.md), the shards' CPU for a call sets the capacity.

## Method

Eight processes shared four cores, each with four replicas of 24 MB and 15,600 locations from 40,000 repositories. Pushes aged them at a wide cluster's rate for each shard, and they had 2 to 5 segments and as many runs.
The gateway and `spur-lab load` were patched to act as at 2,016 shards: batches every 8.5 ms, four hits for each process, no later rounds, and terms from 126 times as many repositories. Each process took about 200 calls a second, from signed-in callers.
Old and new builds ran as twins, side by side. That load's own checks didn't hold for the patched corpus.

One thread also replayed 12,824 of those calls on the same shards, with 4 MB read between batches of three. Hits, lines and charges were compared by a hash, which never differed. Neither the patches nor the replay are in the repository.
The machine was busy, and the old build took 0.6 to 0.75 ms here. Runs side by side differ by 2%, and others by more, so compare only within a row.

## Where it goes

| A process, after the first two changes below | Share |
|---|---|
| The scan | 68% |
| Staging, applying and merging | 12% |
| Calls and their packets | 9% |
| Go's scheduler and its monitor | 7% |

| The scan, by what the call finds | Calls | CPU | µs each: before; after |
|---|---|---|---|
| Nothing | 64% | 34% | 234; 187 |
| One to three hits, or text that doesn't match | 12% | 16% | 576; 496 |
| All four hits | 20% | 40% | 797; 708 |
| A weak regex, with its cut-off | 4% | 9% | 1,020; 754 |
| All | | | 421; 352 |

No function takes 3%. Reading lists is about a quarter of the scan, parsing and planning 16%, masks 8%, locations 9%, and reading and showing text 10%. A call that is repeated at once, already compiled, still takes two thirds as long.

## The floor

By those shares, a call that only parses, plans and reads two lists in each part would take about 60 µs here. Its packets and wakings add 90, and upkeep 65 at the peak's rate. That is a third of the old cost, and so about the goal, **with no hit found.**

## Each change alone

| Change | The scan, µs | Commit |
|---|---|---|
| Evaluate a plain query whole in a segment of up to 32,768 blocks. Order its lists once for all segments, and take a class's candidates from those of the term and of its names | 418 to 382 | f0a88b64 |
| Intersect reader lists as numbers, and keep no map of a run's lists. Choose grams and find a list with fewer instructions | 415 to 388 | e825428b, d4aa1bd6 |
| Begin with a weak regex's refinement | 353 to 348; those regexes 907 to 723 | bd822c29 |

Whole processes took 515 to 617 µs a call, where their old twins took 590 to 759: 13 to 19% less in six pairs. The gateway gave the quicker twin more calls, which flatters that by about two points. A shard of 3.4 GB took 0.44 to 0.49 ms in both builds.

Evaluating whole keeps no copies of lists, which are what stops a query from multiplying the time that hidden blocks take. So it is only for a request of up to three patterns that each name a list up to four times.
At first it took any list. A word in every file then cost work for each, which a test caught, so it now gives up past 1,024 visible blocks. With numbers for all reader lists, a reader of 99,000 lost a tenth on a full shard, so very many are bitmaps again.

## What didn't pay

| Idea | The scan, µs |
|---|---|
| Profile-guided optimisation | 383 to 383 |
| Keep 2,048 compiled queries, and not 64. One that is cold takes as long to use as to make | 327 to 328 |
| Gather up to 1, 2 or 14 candidates of a source, and not 6 | 356 to 377; 363 to 378 and 368 |
| Preload 2, 5 or 8 lists of a conjunction, or 8 or 12 rows | None better than 3 and 4 |
| Evaluate any query whole, however many lists it has | 356 to 375 |
| Take a caller's own candidates from all candidates | None |
| Put off later shards' covers once one shows that a term is common (4523cef1, reverted by the next) | 341 to 342 |

We didn't build plans that the gateway sends. By the profile they would save 7% of the scan, and add to every owner's packets.

## What would

- **A cut-off for literals.** With the second best key of 16 shards, the replay took 286 µs and not 352, and calls with four hits 436 and not 708. Only [large shards](shard-summaries.md#the-cut-off) get one, since it takes another round. It may pay for small ones while they are busy, which only a wide cluster can show.
- **Fewer shards in a process.** Most of the cost is for each segment and run, whatever it holds.
