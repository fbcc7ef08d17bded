# One boundary for the log's old formats

## The problem

At d26cf91 the catalog's fold had 59 branches on an entry's format, in 20 files. It was four programs interleaved, and a fifth was due.
Old formats reached searches too: a second order of results (`ByTierOnly`), a second table of teams, and two kinds of 503.

Every release's data must open directly. So a new binary meets a database at any position, and a tail of old entries that were
already answered. Shard processes hold the ids of lists and owners that those entries gave out, and clients hold their versions.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Support format 4 and later only | Deletes the most | Older backups would have to pass through another release |
| Rewrite old entries, and fold them by today's rules | Perhaps 100 lines | Wrong, as below |
| Keep a frozen copy of the whole old fold | About 2,000 lines, by estimate | Exact, but most of it would repeat today's |
| **An old fold that calls today's where the rule is the same** | 630 lines, and 137 to convert | Chosen |

Only the last was built. Rewriting was the first choice, since most branches only add a row or a field. But whether a command is refused
depends on the horizons, and how far a horizon moves depends on how many chores earlier entries made. Which id a reader list gets depends on when the last was freed.
So one extra row can make a replay refuse an acknowledged push, or give a repository a list that shard processes know as another's. Nothing short of the same rows is safe.

## When rows are converted

Converting as the database opens seems simplest. But replicas stop at different entries, so each would convert other rows and then need the old rules on new rows.
A recovery, which promises to change nothing until it commits, opens old disks too. So the first entry of the new format converts, in its own write.
That also suits rolling upgrades, where one entry will end the time in which the old release may return.

It lists format 1's repositories by audience at 0.3 µs and 21 bytes each (`BenchmarkConversion`, 200,000 repositories, without the commit). By extrapolation,
40 M would take 13 s and a write of 840 MB, once, and only when coming straight from the first release. Their popularity still takes many entries, because each change goes to every shard process.
No history is converted, so at first all cursors from before an upgrade ended. But d26cf91 already ranks as today's release does, and its history has today's form unless a team of format 1 is left. So its snapshots are now kept, which took one condition. A cursor from its binary gives the same pages after the upgrade.

Three old forms stay in today's code, as data and not as branches: a row with a single chore, a pending push that shares no holds, and a source with no origin.
Converting the last would rewrite every repository, and programs still write such sources.

## The proof

The stored fixtures have 66 entries, which is too few. A generator now writes random logs of formats 1 to 4, with few names so that commands collide.
Run in a checkout of d26cf91, it recorded digests of all rows along 200 logs, and today's code must give the same. Only the packing of chores into rows may differ.

The first draft had three mistakes, and it found them all: format 1 gave pushes a version, forgot owners, and a roster's sweep waited for the wrong horizon.
Small logs rarely reach the limits on one entry's work. So once, both releases were built with those limits cut to between 1 and 25, and agreed on 3,000 logs.
No test reaches a cluster that has used up its ids in an old format. There a refused command may now store another reason.

## Searches

`ByTierOnly` let a replica answer while it indexed old segments again. Now it answers nothing until it is done, and counts as missing, as
a replica from an old checkpoint already did. That took the flag out of the catalog, the leader, the searcher, the scan and their models.
The price is paid by clusters that skip d26cf91: their answers are partial for that time. Undoing that would bring all of this code back for old programs alone, so it stays. And a later release that finds other definitions can't roll without a like flag.

## What it cost

The catalog's code grew by about 600 lines. The gain is that nobody need read them. The old fold leans on today's functions,
so a change to one can break it. The digests then fail, and the old rule has to move into `legacy`.
