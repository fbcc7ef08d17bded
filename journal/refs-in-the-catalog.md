# A branch or tag is a hidden repository

Spur indexed only default branches. In a trial, a release branch held a vulnerable dependency and a key, and searches for both found nothing. We wanted 256 more refs for each repository, with all five promises for each, and no cost to a search that names none.

## Three ways to store them

These are sums for Django, etcd, Prometheus and Git, whose default branches have 15,346 files together. The 10 and the 50 are each one's newest releases.

| Refs | More blobs | More locations, as hidden repositories | As a mask on each location | As differences from the default branch |
|---|---|---|---|---|
| 10 each | 10,175 | 149,834 | 10,297 | 69,076 |
| 50 each | 25,922 | 735,701 | 27,150 | 503,945 |
| All 3,673 | 204,827 | 9,003,950 | 211,910 | 15,917,664 |

Differences must also hide the default branch's files, so every push to it changes every ref: 41 to 96 operations a push with 100 refs, where the others need 7 to 10.
Masks are by far the smallest. But refs would then share their events, and with those their order of publication, their lag and their damage. Each promise would have needed a new argument.

We chose hidden repositories. Watermarks, embargoes, damage, healing, splits, backups and collection all go by id, and most needed no change. The price is memory for each file of each ref, which is why there are limits.

## What did have to change

| Danger | Guard |
|---|---|
| A repository opens while a ref's removal of a secret is pending | Each ref gets an embargo and an opening word of its own, and the answer awaits them all. |
| An abandoned grant, rename, deletion or take-over lands after a push to a ref | One row for each repository has the epoch of its refs' last push. Stamping the parent's row would have rewritten up to 10,000 readers for each push. |
| Ids run out, after 16 months at 50 new branches a second | An id is reused once the log floor has passed its deletion, no damage or kept bundle names it, and the snapshot horizon has passed that. |
| A slow push or a repack meets a reused id | Each carries the version with which its ref was made, and a push its parent's id too. |
| A catalog that is behind takes an id's earlier holder for the ref that a push awaits | The wait names the epoch of its push. |
| A lost shard leaves refs silently incomplete | Marking and relocation stopped at the checkpoint's last repository. They now go on through the refs that are older than the checkpoint. |
| A take-over leaves the old source's code on refs | It deletes them in its own entry. |

We removed 17 such guards from the catalog, one at a time. The tests caught 15. One of the others freed ids too early, and the test hadn't let the horizon move far enough. The other read unreadable rows, which changes only the time. Both tests were made stricter.

## Resolving `ref:`

Shards know no names, so the catalog sends them a set of ids for each term. It must find those without reading a row that the caller can't, or its time and its refusals would tell of private code.

The first plan indexed, by audience, only the repositories that have refs. That can't answer `ref:main`, which also means every default branch of that name. Listing all repositories would make `ref:v1` read 40 million rows, and an index by name first would mix private rows with public ones.
So one table is keyed by audience, then by the default branch's name, then by repository, and the empty name stands for "has refs". A search skips each name that it doesn't want with one seek. Its work is counted and charged, and ends at 250 ms.

| `Begin`, on three busy cores | Took | Was first charged |
|---|---|---|
| One of a repository's 256 tags | 0.09 ms | 0.07 ms |
| All 256 | 2.6 ms | 0.12 ms |
| One name among 9,984 refs | 1.9 ms | 2.2 ms |
| A reader of 5,000 lists, none with a ref | 15 ms | 11 ms |
| The same reader, with `ref:main` | 44 ms | 32 ms |

The second row reads each ref's row twice, for its commit and its shards, and we had charged neither. Both now count, and the second ends once every shard is in scope. `BenchmarkBeginWithRefs` makes the table. A change of access with 256 refs folds in 1.1 ms.

## On shards

Marking refs as private isn't enough. With 256 refs of etcd stored so, an anonymous search took 1.38 times the CPU, and the admin's 7.4 times.
So their locations lie in a second stack of runs, with its own sights, and content that only refs have lies in a last partition.

The plan was for a search with `ref:` to ignore the partitions' bounds, and rank all its candidates first. That turned out to be needless. The refs' sights list the files that rank better on a ref, as promotions do for default branches. So such a search joins the two stacks, and is then an ordinary scan that stops when its page is full.

## What the checker found

- Until its first push was published, a default branch had no name. So `ref:* -ref:main` reported its lag. It now goes by the name that it will have.
- Two faults of its own. It compared refs without regard to case, and it took the empty groups of others' refs in a count for a leak.

It doesn't judge hints, and so missed [one that told too much](bugs/hint-named-a-lost-repositorys-refs.md).
