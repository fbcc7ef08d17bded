# A shard process that does little besides searching

## The problem

A search waits for the slowest of hundreds of processes, so whatever one of them does for 1% of the time is in nearly every search.
A trace of one process in a cluster of 220 machines showed merges that ran 20 to 40 ms at a stretch, a merge inside staging that the scheduler
never saw, and a collection of 46 to 93 ms every 3 s. The process took in 250 KB of text a second, and allocated 25 MB.

`BenchmarkBusyProcess` has that shape. All its runs here were on a machine with more work than cores, so this page gives counts and
allocations, which that doesn't change, and only the direction of times.

| At the peak | Before (3b3c463) | After (0f43303) |
|---|---|---|
| Staging, applying and merging, MB/s | 4.6, 2.1, 1.9 | 4.1, 0.8, 1.0 |
| Segments and runs that a search looks in | 8.3 and 3.0 | 6.2 and 3.2 |
| With three times the pushes: MB/s; segments | 18.8; 9.8 | 13.0; 8.8 |

Upkeep takes less CPU at the peak, and about the same in a burst or for a large push. The aim was a third of it, and under 5 MB/s. Both were missed.

## Short steps

Pauses were in the outer loops: each doc, 256 slots, 65,536 events. The path index, sorts and small pushes had none. A look at the clock in each inner loop would
cost more than the loop, so `sched.Pacer` adds up guessed times and looks after 0.1 ms of them. A sort pauses inside its comparison.

A job that pauses must hold no lock, or the job that has the core may wait for it for ever. A push built its runs under its own lock. Now it builds them
from events that stay in the push until the run is ready, since another push may be doing that work for it while it is published.

Apply isn't scheduled, because searches wait for it. So it merges 64 events at most, where it merged 2,048, unless more than four runs are waiting.

A probe of the thread's time between pauses found what is left: writing, syncing, opening and removing a file, which are mostly in the kernel. Three steps
still follow the size of their input: finding one file's language and definitions, indexing one very long line, and merging one posting list.

## Text was read many times

Text waits unindexed in small segments, and each merge of those signed it again. A merge now copies the signatures' bits. That made it cheap enough to
merge after 0.4 s and not 1 s, which is where the two segments went.

My profile was of upkeep, and the larger cost was in searches: much of their time went to finding the slots of unindexed blocks, again after each merge.
Searches seemed to touch nearly every such block. So a shard that is being searched finds them once, at staging, and the merge that builds the index uses them too.
That moves work out of searches more than it removes any. It takes three times the text's memory, so a load doesn't do it.

## What the policy can't gain

| Text that waits; wait for a merge | Segments | Staging, MB/s |
|---|---|---|
| 1 MB; 1 s | 8.3 | 2.4 |
| 2 MB; 1 s | 7.3 | 4.3 |
| 3.8 MB; 1 s, and indexed segments merged less eagerly | 6.4 | 7.2 |
| 1 MB; 0.25 s, with kept slots | 4.8 | 4.8 |
| 1.5 MB; 0.4 s, with kept slots | 5.8 | 5.1 |

Each row is a change of `searchedText` or `bufferedWait` on the way to a7100d2. I expected more waiting text to halve the merges' cost, since a megabyte has some
200,000 lists and their number matters more than their length. Merging did get cheaper, but copying what waits took the gain, and searches were no quicker.
So it stays at 1 MB. Indexing that text within the merge that would have followed (96665ca) saves a file and its sync, and much less CPU than I guessed.

What remains is mostly work that each byte needs: slots, compression, and a few merges of lists. Only indexing once for both replicas would halve that.

## The collector

Most of each marking was go-enry's table of 239,000 tokens, which the classifier needs for a few languages. Servers now keep it as bytes, and unpack a language when a file may be in it.
A process that has just started holds 4.5 MB in place of 14.9, besides those bytes.

The room for garbage was one second's worth, and is now half a minute's, with the same limit of 128 MB. An idle process still gets only Go's.
Collections had also emptied the pool of indexers, of 10 MB each, between two uses. So frequent collections made much of the garbage that caused them.

I didn't reuse the buffers of segments in memory, which are about half of what upkeep still allocates. A use after release would become a wrong answer, and searches now allocate as much as upkeep does.

## Merges and memory

A process's merges share 512 MB, by an estimate from their inputs. One that doesn't fit isn't queued, because it would hold one of the few workers. The policy
goes on to smaller parts, and asks again a second later. Merges of under 16 MB are always admitted.
