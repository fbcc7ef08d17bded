# Locations: events that carry their repository's access word

## The problem

A shard must say, for any blob and any epoch of the last minutes, where the blob is, who may read it there and how well
it ranks. Rank and readers belong to the repository and change 20 times a second, while any index that is to be sorted
by rank, or keyed by owner or readers, wants them fixed. One blob may have 500,000 locations and the empty file 60 M.

## Options

Only the last was built. The others were worked through on paper and dropped for the reason given.

| Option | Why not |
|---|---|
| Rows with `born` and `died`, a mutable memtable, tombstones | A search yields every 150 µs and may be parked for long, so it can't hold a lock on the memtable. A remove must find its row, which a push staged out of order can't. |
| A Roaring bitmap of repositories for each (blob, path), with the word read from the access table | About 2 bytes a location instead of 40, but it answers only "which repositories". "The best five that this caller can read" needs a second structure sorted by word, built at first use (a 500,000-row sort in some unlucky query) and corrected for every change since. `org:` needs a third. |
| Indexes built from the words of the moment, plus a set of repositories that have changed since | Every search must treat the whole set as candidates. It grows by about 5,000 repositories an hour on a full shard until the oldest run is rewritten. |
| **A change of word is a new event for each of the repository's locations** | Chosen. |

With the word in the event, a deletion, a transfer, a change of stars and a removed file are all the same thing, and a
run's indexes are exact for the epochs that its events govern. The memtable is just small runs in memory, in the same
format, so there is one reader and no lock. Only a later page, whose access epoch is past its content epoch, reads the
access table.

## What it costs

- A change of access costs a shard the repository's files on that shard: a few milliseconds for the 1,000 that a 2 M-file
  repository has on one of 2,000 shards, but half a second for the 250,000 on one of 8. Replay can't skip access changes.
- About 200 bytes for a file with a path of its own. On the 14 real repositories that is 24 MB, 0.024× the content.
- A replica that replays from behind the access table's horizon can't learn old words. It writes the oldest that it can
  get, later entries correct them, and the manifest's `Floor` keeps it from answering for the epochs in between.

## Crowds

A crowd is walked in rank order, which usually ends after a few tests. After 48 failures the walk intersects the run's
indexes for the query's qualifiers and the caller's reader lists.

My first version looked up each of the caller's lists, and fell back on walking if they were many. A caller with
100,000 lists took 30 ms on a blob in 525,000 private repositories (their copies were the last 100,000). Commit e65e30a
keeps a Roaring bitmap of each such crowd's lists and intersects it with the caller's first: 0.1 ms for one copy among
100,000 lists, and for 100,000 copies spread evenly. The original case, very many readable copies that all come late,
still walks.

Paging for export first took the next N from each run. I dropped that before running it: a large run with no match
would be read to its end for every page. It merges the runs instead, and reads only the stretch that a page covers.

## The path index is a segment

Sixteen paths are a doc, so postings, checksums and the planner come for nothing. Runs under 128 paths at first had no
index, on the guess that testing them one by one was free. A profile of 2,000 small shards put that at 15% of their
query CPU, and the threshold is now 16.

## A wrong guess about damage

Runs are read in place, so a file that changes after it is opened shows as an index out of range, and I first reported
every such panic as damage. But a node throws a damaged replica away, so one query that met a bug in the matcher would
have emptied every replica in the cluster. A panic is now damage only if the run's checksum then fails.
