# Masks are kept for readers of many private files

## The problem

Each request [added its caller's private files](sights.md) to the masks, one by one. On a shard of 990,000 tiny repositories, a search for a rare name
took 0.02 ms for a reader of one, and 14 to 18 ms for a reader of 99,000. With `lang:` it took 29 to 38, since that went through the files again.

## Options

| Option | Outcome |
|---|---|
| Find candidates first, and test only those for access | Hidden files would then choose the plan, and the time would tell of them |
| Make the loop quicker | Each file sets bits at three random places. At 10 ns each, 99,000 still take 3 ms |
| Send only the lists that a `repo:` or `org:` can have | The catalog does that. It leaves the searches that have no scope |
| Keep a caller's whole masks | Each push would end them. An [earlier design](bugs/sights-were-rebuilt-for-each-colleague.md) failed so |
| **Keep the caller's part as bitmaps, and correct it for each request** | Chosen |

The first two were reasoned about, and not built.

## The design

[Groups of lists](calls-on-a-full-shard.md#groups-of-lists) have since replaced the entries and their hashes, and an update reads only the pages that changed.

- A process keeps, for a run and a set of reader lists, a bitmap of all their positions and one of those that were live at some epoch. For each segment it keeps their docs.
- A request compares the live bitmap with what is dead at its own epoch, a word at a time. It changes the positions that differ, in either direction, and the docs of their blobs. Then it joins the result to the public masks, a page at a time.
  So a push costs the next search a microsecond for each of the caller's files that it ended, and searches at different epochs can take turns.
- Large lists are one entry, and small lists another. Members of a team share the first, whatever else each reads.
- An entry is found by a hash, and used only if its lists are equal. Nothing kept is used while a view withholds one of the caller's repositories, or for a run that has events from after the request's epoch.
- The cache has 64 MiB. A miss costs about what every search did before.

An entry holds only files of the caller's own lists. Whether one is kept tells that somebody with the same lists has searched lately, or that a merge has ended.
The threshold follows the size of the run, so a caller who can set their own number of files could learn that size. How much is stored was not hidden before either.

## What it gains

`BenchmarkMillionRepositories`, in ms of CPU for a page of 50. Each figure is the range of three runs, with both builds at once on a busy machine. Before is 1d442550, and after is 44f9caaf.

| Caller reads | Search | Before | After |
|---|---|---|---|
| 1 | A rare name | 0.019 to 0.025 | 0.020 to 0.029 |
| 990, too few to keep | A rare name | 0.30 to 0.46 | 0.34 to 0.44 |
| 9,900 | A rare name | 2.3 to 2.6 | 0.62 to 0.91 |
| 99,000 | A rare name | 14 to 18 | 1.0 to 1.3 |
| 99,000 | With `repo:`, and all lists sent | 13 to 17 | 0.95 to 1.3 |
| 99,000 | With `lang:` | 29 to 38 | 0.92 to 1.5 |
| 99,000 | A word in every file | 16 to 25 | 2.2 to 3.5 |
| 99,000 | A rare name, with nothing kept | 12 to 20 | 13 to 23 |

The ordinary queries of `BenchmarkShard` took 633 µs before and 643 after, in twelve runs each that differed by 9%.

## A wrong guess

The first thresholds were fixed, at 2,048 positions in a run and 4,096 docs in a segment. They suited the benchmark, whose shard is merged into one of each.
On a real process that had just taken 20,000 pushes, most files lay in smaller parts, and their reader's search took 0.72 ms against 0.10 for a reader of one.
A low fixed threshold would fill the cache on a full shard, where 600 files take a page of each bitmap apiece. So it is now one position in 512, between 256 and 4,096.
That search then took 0.25 to 0.28 ms, against 0.15 to 0.17.

## What remains

- The first search after a large merge, a restart or a change of the caller's lists in that run pays in full.
- The docs of a language are found anew after any of the part's files has died.
- A request still intersects all of its lists with each run's, and hashes and compares the result.
- The cache wasn't measured with more large readers than it holds, or under a stream of pushes.
