# Searching branches and tags

Refs must not slow down a search that doesn't ask for them. Filing them as private repositories wouldn't do: the admin and their readers would
meet every location of every ref in each search. [refs-in-the-catalog](refs-in-the-catalog.md) says why a ref is a hidden repository.

## Two stacks in one list

No location is both a ref's and a default branch's. So the runs of default branches, followed by those of refs, are still a valid stack.
Collection, `Lookup`, `Digest`, borrowing and splits read that one list, and needed no change. Only what adds or merges runs knows of the two stacks.
A run's first event says which it belongs to, so the manifest kept its version. The one change on disk is partition 144, for blobs that no default branch has.

The admin had no sight at all, and would have walked that partition in counts and exports. A segment that has it now keeps a sight for the admin.

## How a ref search finds its page

| Option | Why it won or lost |
|---|---|
| Let refs choose partitions and cause promotions | Ordinary searches would meet docs at tiers that only a ref gives them. |
| Gather: rank all candidates in scope, then verify in order | This was the plan. Each page would pay for its whole scope, which for `ref:*` includes every default branch. It also needs a charge, an estimate and a refusal of its own, each blind to private code. |
| **Keep the refs' promotions and labels in their own sights, and join those for each request** | It stops when the page is full, and is charged the same audits as any search. It costs 4 bytes for each promoted doc and tier, and a union of two bitmaps for each segment in a request. |

The first two were ruled out by reading the code. They weren't built, so there are no figures for them.

A run's selected positions are estimated by distinct blobs. Counted by location, 256 tags with the same files would look 256 times as
costly as they are, and the plan would go through everyone's content instead.

## Reused ids

A replica stages pushes as it receives them, ahead of applying the log. Applying a deletion discarded every staged push with that id, which on a
replica far behind would have included one of the next ref to have it. A deletion now spares the pushes that were accepted after it.

## Globs

A glob's choices are written out. Names go in a map, and the rest are matched part by part. A regex would cost its length for each byte of
each of 10,000 names. A query may have 32 wildcards, counted once for branches and once for tags, which bounds the catalog's work.

## What checks it

The random histories of `internal/index/shard` have seeds with refs and reused ids. They compare searches, cursors and digests with the model across
restarts, splits and relocation, and compare charges with those of shards that hold only what the caller can read.

## An ordinary search beside refs

Go's source tree (11,478 files) was a private repository on 16 shards in one process, on idle cores. It had no tags at 24619ef7, and 256 at 9ee5690e, whose shards are the same. Each tag changed 40 more files. A reader searched for 3,000 of its words, one at a time, from 8 s after the import. Both found the same number of results, and there were three runs of each, in turn.

| | p50, ms | p99, ms | The shard process's CPU for each search, ms |
|---|---|---|---|
| No tags | 3.9, 4.0, 4.2 | 9.2, 7.5, 7.4 | 2.3, 2.5, 2.5 |
| 256 tags | 4.8, 4.6, 4.1 | 9.1, 8.3, 7.4 | 6.3, 6.0, 5.5 |

The waits are close, and the CPU is not. The method is flawed: the merges of 2.9 million new locations may still have been running, and count as CPU. So the aim of 10% isn't shown.

With 70 s between the import and the searches, the shards were idle before they began. Other tenants slowed the first run with tags and the second without, and a little the second with tags.

| | p50, ms | p99, ms | CPU for each search, ms |
|---|---|---|---|
| No tags (9ee5690e) | 3.6, 5.0, 4.4 | 6.8, 10.9, 7.4 | 1.8, 2.3, 2.0 |
| 256 tags (9d5eca12) | 8.8, 4.6, 4.0 | 20.9, 7.2, 6.9 | 3.4, 2.3, 2.1 |

So most of the gap was work left from the import. The one quiet run with tags took 5 to 16% more CPU than the two quiet ones without, which still doesn't settle it.

### At the limit

Two clusters of one shard held 11 real repositories, of which three were private. One also had 1,639 of their tags, with 1,999,974 of the 2,000,000 files allowed. They made its content 3.6 GB, and its disk 3,231 MB in place of 162. Their run has 115 MB of tables.
Each of 3,000 searches went to both clusters, in a random order, so other tenants slowed both alike. Four in ten had a scope or a language. All answers were equal. CPU is the kernel's count for each process, since this machine counts no instructions. The shards' code was that of 468d911e.

| The caller reads | The shard's CPU for a search, ms: without tags | With them | p99, ms: without | With |
|---|---|---|---|---|
| Two of the private ones | 1.049, 1.010, 0.884 | 1.085, 1.039, 0.903 | 5.8, 5.3, 5.2 | 5.7, 5.6, 5.0 |
| All three | 1.380, 1.250, 1.176 | 1.487, 1.341, 1.273 | 7.9, 6.4, 8.4 | 7.8, 6.5, 8.5 |
| All three, in the first 9,000 searches after a restart | 1.175, 1.197, 1.142 | 1.353, 1.379, 1.252 | 8.1, 6.9, 6.3 | 8.9, 9.2, 7.0 |

The gateway's and the catalog's CPU were within 3% throughout. So the aim holds once the cache is warm, and is missed in the last row.
A profile explains the second row. Without tags, a caller who reads everything needs no sight. With them they have one, as every other caller always does, and it samples each list.

We had suspected `Sight.narrowBlocks`, which counts the refs' blocks with the private ones, and so makes a caller's own look sparser than they are. A build that left them out took 3 to 7% more than no tags in the first row's case. That is no gain, so it was dropped.

## What users wait for

`spur up`, with its defaults on three busy cores, took Prometheus as a private repository and then its 256 highest tags, with 414,712 files, in 77 s. This was 7433629e.

| | |
|---|---|
| 290 pushes of one file during the import, until searchable | 58 ms at the median, and at most 0.42 s |
| A reader's count by ref, 21 times for each of four names in 2,047 to 3,952 files. Every 50th ref agreed with `git grep` | Medians of 17.9, 13.6, 15.3 and 15.9 ms. The slowest took 45 ms |
| `spur push --wait --branch` of 1,800 files, of which five had changed | 0.22, 0.25 and 0.33 s |

Two savings came last. `org:x ref:*` asked every shard, because it may match default branches that the catalog doesn't list. It now asks those that `org:x` alone would, and those of the selected refs.
A count of lines by ref ran a count of files after its export, only to name the refs with no match. The export's closing line now names them.
