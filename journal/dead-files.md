# What dead files cost a search

## The problem

The benchmark of one shard had loaded public code, merged it, and searched it without a token. A real shard has private code, signed-in callers, and files that pushes have deleted.
So we first made [the benchmark](../docs/performance/shard.md) like that, and then ran d26cf91 through it. These are a member's queries in `spur-lab shard engine`, one run each, on a busy machine.

| ms of CPU: mean, p99 | d26cf91 | db7afd58 | a8b45367, with [ordered lists](ordering-lists.md) |
|---|---|---|---|
| 1 GB, fresh | 0.81, 4.0 | 0.71, 3.9 | 0.41, 3.2 |
| 0.3% of its files dead | 1.95, 11 | | 0.41, 3.0 |
| 3% | 6.6, 56 | 0.75, 3.8 | 0.39, 2.9 |
| 20% | 11.5, 120 | | 0.40, 2.9 |
| 3%, and its largest repository turned private | 8.4, 78 | | 0.41, 2.6 |
| 9.9 GB, fresh | 2.8, 15 | 3.0, 15 | 1.3 |
| 3% | **46, 436** | | 1.4, 11 |

With 3% dead, the whole process let 35 of 450 queries time out at 15 a second, which is a tenth of its share.

The index of paths had a doc for each chunk of 16. A chunk with one dead path couldn't be used, since its lists would tell of that path. So all 16 went to the sieve of signatures, which has no rows for 6-grams.
A phrase of common words has only those, so the sieve passed every path, and each was tested. [The page on sights](sights.md) had calculated a millisecond or two for each term.

## Options for the index of paths

| Option | Outcome |
|---|---|
| Merge runs sooner | 0.3% dead already more than doubles a query |
| Give the sieve trigrams | Done, but alone it leaves a pass over all sieved paths for each term |
| An ordinary doc for each path | A prototype's index grew from 197 to 423 MB, and each doc takes 40 bytes of memory |
| A doc for each position | The simplest, since a sight would be the same bitmap. Forks would multiply the lists. Not built |
| A doc for each group, whatever its tiers | The smallest, but its candidates aren't in order of rank. Not built |
| **A line for each group and tier, with no text and no tables** | Chosen. The index grew from 227 to 236 MB, and the run's table from 328 to 337 MB |

The run has the paths anyway, and line *n* can be both doc *n* and block *n*. So the new index is only lists, and the old one's text paid for their growth.
Writing a run of 4 M locations anew, as the upgrade does, took 33 s of CPU with the opening of the shard.

## A wrong turn: no sieve at all

With a line for each path, private paths could use the same index, so db7afd58 deleted the sieve. Every test of sights passed, since each hides only a few files.
A test with 3,000 hidden files under one folder then showed 173 µs of counted work for a right guess at its name, and 74 for a wrong one. A caller's lines lay among the hidden ones, which were decoded with them.

d18afee6 brought the sieve back for private paths alone, in order of reader list. The work is now equal. A member's query took the same as without it (1.27 to 1.33 ms against 1.25 to 1.30), and a large reader's went from 2.7 to 2.4 ms in one run.
Lists of content have [that gap](sights.md#what-remains) still.

## Other costs that grew with change

| Cost | What became of it |
|---|---|
| Each doc that had gained a better tier was probed by each pass of each search, until its segment was merged | Promoted docs are now a source like any other (21ebc238). With 150,000 of them, a query went from 2.55 to 1.74 ms, and its p99 from 32 to 17. We found this by accident: one repository had vendored another that was loaded later |
| A file that had ever had two extensions passed every filter | [Labels follow each death](bugs/time-tells-a-little-of-private-code.md) |
| A request at an old epoch puts back all that has ended since | Unchanged, and not timed. It lasts until the horizon passes |

Following deaths costs the writer. In `BenchmarkBusyProcess` at the peak, applying entries went from 8.8 to 10.4 ms a second, and merging from 49 to 51, while searching went from 341 to 124 (one run each).
A change of access to 250,000 files went from 2.1 s to 2.6 and 2.8, and most of the rise is in labels.
