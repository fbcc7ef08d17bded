# The boundaries inside the index

## The problem

Four types held most of the index. Each of their methods could reach all of their fields, so nothing said what a change might touch.

| Type | Methods at 5d20ddae | Now |
|---|---|---|
| `shard.Shard` | 142 | 29 |
| `segment.Segment` | 121 | 52 |
| `node.replica` | 80, and 30 by embedding its host | 51 |
| `scan.shardView` | 59, and 48 by embedding the request | 37 |

In `index/scan`, the cost meter embedded the file, which embedded the shard, the request and the query. A line such as `a.refs = a.spans.Page(a.view…)`
used members of three types, and named none. The package had 8,759 lines, and 275 of tests. Its answers were tested only through whole shards, in a suite of five minutes.

## How the boundaries were found

A small tool on `go/types` listed, for each method, the fields and other methods that it uses. We grouped the fields, and gave each method to the group whose fields it changes.
The tool then rewrote every selector, and printed which group uses which. A grouping stood if that graph had no cycle.

## The scan

| Package | Owns | Is given |
|---|---|---|
| `meter` | A request's work, and why it must stop | A context and limits |
| `tiering` | Partitions, promotions and demotions | A segment |
| `visibility` | The shard's masks, a request's own, exclusions, outlines, and the tests of who may read a location | The caller, the shard's parts, a meter and scratch memory. It never sees the query. |
| `lines` | The collector, the scores of lines and their buffers | A `File` interface of ten methods, and a meter. It never sees a shard or a location. |

We had planned only the last two. Both count work in their inner loops, and masks are derived by partition, so the first two had to leave as well.

The stages that remain have named fields for what they use. Tests of a location's own terms became `locationTester`, so that the file needs no request.
Small types still embed plain data or the one type that they decorate, such as a scan its window. A file can still reach the request through its shard.

| Option | Why not |
|---|---|
| Give `visibility` a function to spend work with, in place of a meter | It must also ask whether the request has stopped, and the scan's own calls are inlined |
| Name the embedded fields, and nothing more | Lines would read `a.file.shard.request.query.Terms`, with the same reach as before |
| Leave the glance whole in either package | Its masks are visibility's, and its walk over the query is the scan's |

These were reasoned about, and not built.

## The shard

`Shard` applies steps and gives out snapshots. Each of its parts can reach only parts above it in this table.

| Part | Owns |
|---|---|
| `state` | The current version, the place in the log, and the locks |
| `partMaker` | Where new segments and runs go |
| `Folder` | The last manifest and its files: saves, scrubs and warming |
| `Retention` | Pins and holds: which blobs a merge must keep |
| `policy` | When the shard last changed or was searched, and so which parts are worth merging |
| `merger` | Merges, audits and their memory |
| `preparer` | The list of large steps that are being prepared |
| `Stager` | Pushes that are indexed and not yet published |
| `Repairer` | Borrowing and lending content |

They are types and not packages, because one lock orders all their changes, and they share the bookkeeping of each part. Packages would have had to export both.
Callers name the part, as in `engine.Folder.Save`. Methods on `Shard` that only pass a call on would have added 21, and hidden the boundary again.
The parts lie inside `Shard` by value, so a search follows no more pointers than before.

A segment has three layers: the tables that all views share, a reader of bytes with its meter, and a finder with the request's scratch and mask.
A replica gave up its tasks (`life`), its place in the log, its obstacles, and its saves and checkpoints (`keeper`).

## What it cost

`BenchmarkShard`, with 1,000 ordinary queries on 15,000 generated repositories. The two builds ran at once on two cores of a busy machine, and swapped cores four times.
The figures are medians of eight, in µs of CPU for a query. Runs differed by up to 22%, and the machine has no counter of instructions, so a change of a few percent wouldn't show.

| Step | Pages of 100 | Ten keys | Export |
|---|---|---|---|
| The scan, before and after | 634, 623 | 227, 225 | 542, 536 |
| The segment, before and after | 620, 629 | 239, 232 | 525, 525 |

Across the scan's split, allocations and verified bytes were the same. The splits of the shard and the replica change no inner loop, and weren't timed by themselves.

## The tests

The shard's tests took 305 s on three cores, nearly all in the seeds of random histories. They already had a small size, for the race detector.
The default tier now uses that, through `tier.Size`, and takes 22 s. The integration tier runs every test and seed at full size.
The price showed within the hour: a change of a hint's rule passed the small size, and failed two seeds of the full one.
