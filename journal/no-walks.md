# No request walks a table of the catalog

## The problem

Three kinds of request took work for every row of some table: [searches of history](bugs/unpushed-histories-stopped-history-searches.md), [any search while mirrors failed](bugs/failing-mirrors-slowed-every-search.md), and [lists of repositories](bugs/a-typo-walked-all-reader-lists.md).
Each was harmless in the tests, and failed at a few hundred thousand rows. The first two only count a caller's part of some set, and name a hundred of it.

## Options

| Option | Outcome |
|---|---|
| Bound each walk, and refuse past the bound | Not built. The caller has done nothing wrong, and could mend nothing |
| Walk the set in memory | Not built. At about 40 ns each, five million would still take 200 ms |
| An ordered tree for each owner and reader list | Not built. It names the oldest exactly, but holds each member four times |
| **A bitmap for the public, each reader list and each owner** | Chosen, as package `audienceset`. A caller's part is a few unions, and takes a step for each of their lists that is in the set |

The bitmaps are of the newest epoch. A repository that the query names, or that has changed since the snapshot, is taken out and judged by itself. So the sets need no versions.

A list of repositories has no such shortcut, since its pages go by name and must pass no hidden one. It still takes a step for each of the caller's lists, but with one iterator, and is priced first.

## Results

These are single runs on four cores of a very busy machine, so only the growth means much. The figures from before are the finder's, on five cores.

| Request | Size | Before, ms | After |
|---|---|---|---|
| `type:diff` | 10,000 and 100,000 unpushed histories | 90, and a 503 | 13 and 25; an ordinary search took 4.5 and 8.7 |
| The catalog's CPU for a search of one repository | 30 and 300 failing syncs | 3 and 45 | 1.7 and 1.2 |
| A mistyped `repo:` | 20,000 and 200,000 lists | 54 and 664 | 19 and 21; the right name took 16 and 14 |
| A page of `GET readable` | The same | 46 and 629 | 42 and 191 |

`TestNoRequestOrEntryTakesMoreWorkInACatalogTenTimesAsLarge` counts the rows and the allocations of each kind of search, and of some other reads and entries, at two sizes. It can't see a loop in memory that allocates nothing.

## What still grows

- While any sync is stale, a search without `repo:` takes a step for each sync. So do the status, and each entry with a report. A new sync counts the others' rows.
- A search of history takes a step for each withheld history that has patches, and reads the rows of those that have changed since its snapshot. That is charged.
- The report of lag goes through all pending pushes, and that of damage through all damaged repositories.
