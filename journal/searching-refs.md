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
