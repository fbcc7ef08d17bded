# Dates

## The problem

Spur knew only the present. A reader who wants the current way to call something, or what changed last week, had no way to ask.
`after:`, `before:` and `sort:updated` need a date for each location, though a blob has many locations and no index is in order of date.

## Where a date lives

| Option | Outcome |
|---|---|
| A part of the location's identity, as attributes are | A new date would be a remove and an add, and the copies of a file would no longer share a group, whose path and class are stored once. Not built |
| A column of the event's row | Every search would read a sixth more of its largest table. Not built |
| **A section of its own, with 4 bytes for each event** | Chosen. A search reads it only for the locations that it tests or shows. A new date is one add, which ends the old event as a change of access does |

The tree has the dates too. So a push that gives none keeps them, and a tree and a shard can still each be rebuilt from the other.

## Repositories that are indexed already

A push of the last commit used to change nothing. It may now change dates. A line of only a path and a date needs no content and no lookup, and tells its sender nothing of the file, so the hook's token can send it.

The server can't tell an unknown date from one that nobody has sent. So a push vouches for `all` dates or for those `changed`, the commit's row keeps one bit, and `needs_dates` asks for the rest.
Whatever loses dates clears that bit: an older client, a shallow clone, a repair. The next whole clone then mends it, and no client has to remember anything.

## Finding them in git

The first walk compares each commit of the mainline with its first parent, newest first, until every file has been met. Some file is nearly always as old as the repository, so that is the whole mainline.
Comparing distant commits would be quicker, but misses a change that was reverted. Several git processes share the walk, beside the push's other work.

A later push lists both mainlines until they join. It dates what its own commits changed, which includes files that a revert has left as they were. Files that only the abandoned commits changed go back to their earlier dates, and the walk goes on just for those.

A sync's clone has ten commits. Where those don't reach, it fetches commits and trees into a second clone, and removes that afterwards. A ref's clone has one commit, so with refs the second clone stays.

## Sorting

| Option | Outcome |
|---|---|
| A list of each run's positions by date | A common word would stop after a page. It adds 4 bytes to each location and a sort to each merge, and a rare word would still gather. Not built, and the first thing to try if common words matter |
| Verify every candidate, and then sort | The work of an export. Not built |
| **Gather the candidates with their newest possible dates, and read them in that order** | Chosen. It reads a page of files, however many match |

Gathering can't be resumed, since the newest file may be the last. The usual rounds, which grow by steps, would repeat it each time. But it goes in order of id, so the first 4 ms are a fair sample of it.
The gateway refuses on that estimate, or gives the second round all that it needs. Each readable candidate is charged 2 µs, which is the same under every plan, so private files change no refusal.

A request keeps its newest 16,384 candidates. If all of those prove false, the next request gathers again from there.

## What it costs

[The manual](../docs/performance/pushes.md#dates) has the figures. At first the walk ran beside the question about blobs alone, and a small push took 177 ms against 158. It now also runs while attributes are read, and the difference is gone.

**A first push of a long history misses the goal of 10%:** Django's took about half as long again on three cores. Git must inflate every changed tree of every commit.
Naming the undated files to git lost: 4,096 commits took 0.34 s of CPU without names, 0.51 with 100 and 6.4 with 599. Listing the commits and reading only their root trees takes 1.0 s of the walk's 3.0, so no such pruning could reach the goal.
Sending the files first and the dates in a second push would hide that from whoever waits for the files. But every location would be written twice, and a search could see a commit without its dates. We didn't build it.

**The floor,** measured later, just after 22edceeb, on three busy cores that the cluster shared. Django has 34,267 mainline commits. Its first push took 4.2 to 4.9 s with dates, and 2.3 to 2.6 s from the same pack marked as shallow, in four alternating runs.
That adds 85%, where the goal leaves a quarter of a second.

| The walk | CPU |
|---|---|
| As built: git 3.3 s, and reading its output 0.8 | 4.1 s |
| One `git diff-tree`, without the listing of commits | 2.1 to 2.8 s |
| The same, given trees in place of commits | 2.1 s against 2.1 |
| The same, in 15 processes with cold caches | 2.8 s against 2.8 |
| A prototype that reads the pack itself, checks no hash, and enters only folders with undated files | 1.7 s |

Even the prototype inflates 204,000 objects, since Django's large folders keep an undated file to the end. Spread perfectly over three cores, it would add 23%. So we kept git, and have no second reader of packs.
Only sending the dates afterwards could meet the goal, and then only for the wait until the files are searchable.

## What failed

- `git diff-tree --stdin` reads the work tree's index, which it doesn't need. A test whose index never answers found that.
- A push that repaired a repository dropped the dates that it didn't give, though the tree had them. The checker found that under losses.
- The sync's fetch of a history [never ended](bugs/filtered-fetch-without-end.md) if the remote was shallow.

## What remains

- Dates have no index, so `after:` tests each candidate's locations as a negated qualifier does.
- `sort:updated` doesn't read ahead from a cold disk.
- With `symbol:`, gathering isn't charged, since only some plans meet the files that the lists of definitions rule out. The clock stops such a search, and it isn't refused.
