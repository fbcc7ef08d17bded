# Pushing and showing branches and tags

The server keeps a ref as a hidden repository. This entry is about its clients: which refs a pusher sends and deletes, what proves that they belong,
and how they are counted and shown. Times are from three cores of a busy machine, which also ran the cluster of four shards.

## One function decides

`RefFacts.Plan` takes the server's listing and then the source's, and returns deletions, pushes and the refs that are left out. `spur push`, `up`, `sync` and
the hook all use it, so a hook or a webhook only wakes a pusher. Reading the changed refs from a hook's input was not built: an event that is lost would leave a ref wrong for good.

- **Who gets the 256 places.** If refs on the server kept theirs, a full repository would never get its newest release. Dates aren't in a remote's listing, so branches go first, and then git's order of versions, downwards.
  That order has two flaws on real tags. Doctrine dropped the `v` after `v2.7.3`, so its old tags rank above `3.1.0`. And `v3.17.0-rc.1` ranks above `v3.17.0`.
- **A ref that is left out is deleted,** since its old commit would pass for current.
- **A refused ref keeps its place,** and waits an hour. Otherwise a full server would be sent each of thousands of tags in every pass. A single `spur push` has no memory, and tries it again.
- **Git passes over a damaged ref file with a warning,** which would look like a deletion. So a listing on this machine also reads the files of the refs.
- **A remote's listing doesn't tell a tag of a tree from one of a commit.** It is fetched once, and the clone remembers.
- **A clone keeps refs under hashes of their names,** so `fix` and `fix/a` can't clash, and nothing needs pruning before a fetch.

## What proves a ref

The first guess was that the default branch's proof covers a folder's refs. It doesn't. A workspace keeps the tags of whatever it has fetched, and a fork at the indexed commit passes with nothing to push.
So each ref needs the proof that a new default commit would, and a fork may not delete refs either. The price is that `gh-pages` needs `--repo` once.

`spur sync` lists refs in the same answer as `HEAD`, and pushes only those commits. So its checks of visibility and identity, which come after that answer, cover them. One check had to change:
an organisation's host was asked again only for a new default commit, and now is for a new ref too.

A private repository follows whatever is at its path. If another project comes there and is published, the first one's tags would be too. So a guess with another history or remote deletes all refs first.
That [missed named pushes](bugs/old-refs-were-published.md).

## The cost of an import

Doctrine ORM has about 1,500 files in each of 227 tags. Each row is three alternating runs.

| Change | Before | After |
|---|---|---|
| An upload of over 1 MB becomes searchable before the next ref is sent. 54 tags, whose new content is 36.0 MB | 53 to 55 MB, in 7.0 to 7.4 s | 37 to 38 MB, in 6.4 to 9.4 s |
| One walk of the history proves all merged tags, in place of a `git merge-base` for each. 227 tags | 44 to 46 s, and 32 to 33 s of the client's CPU | 35 to 38 s, and 23 to 24 s |

The first was a surprise: the server calls content missing until it is searchable, so the second tag uploaded the first one's 6.4 MB again.
The second change uploads 7% more, since smaller uploads have less time to become searchable. Refs go one at a time on purpose, so an import weighs on the server as one pusher does.

## What users wait for

A signed-in reader searched private repositories for a word, with `ref:*`. Figures are medians of five or seven, or ranges of three. Every 25th ref's count was checked against `git grep`.

| | Fastify: 47 refs, 400 files | Prometheus: 255 refs, 1,800 files |
|---|---|---|
| The import, before the second change | 4.7 s | 91 s |
| A new branch with five new files, until searchable | 0.22 to 0.27 s | 0.54 to 0.86 s |
| `spur push` with nothing to do, without and with globs | 109 and 145 ms | 106 and 489 ms |
| A count by ref: API, MCP, command line | 5, 9 and 118 ms | 33, 33 and 120 ms |
| A search: the same | 11, 8 and 90 ms | 24, 33 and 103 ms |
| The page, until its counts by ref show | 189 to 202 ms | 212 to 257 ms |
| The picker's list | 30 to 35 ms | 47 to 61 ms |

Starting the binary takes about 70 ms of each command. Most of the 489 ms is one tag of Prometheus with an unrelated history, which each run tries to prove again.
An idle `spur sync --once` of Doctrine by a `file://` URL took 0.16 to 0.20 s with its 227 tags, and 0.12 to 0.16 s without. It makes no further request of the code host, and one more of Spur, or two if it waits.

## What refs cost other searches

Two clusters held Prometheus, and one also its 256 highest tags. From 25 s after the import, each took five rounds of 1,000 searches for names, with no `ref:`, alternately. Each round found as many results in both.

| | Without refs | With them |
|---|---|---|
| The shard process's CPU in each round, in ms | 720, 510, 840, 660, 700 | 1,180, 640, 900, 560, 770 |
| p99, in ms | 7.9, 5.3, 7.1, 6.5, 5.2 | 10.9, 5.5, 6.5, 5.2, 6.2 |
| Disk of the shards, and of the store, in MB | 33 and 6 | 645 and 162 |
| Anonymous memory of the shard process, and of the gateway, in MB | 255 and 148 | 345 and 412 |

The goal is within 10%. Over all rounds, CPU is 18% higher, and over the last three 1%. Merges after the import may explain the first two, and some of the disk, but that wasn't checked. The rounds vary by more than the goal, so this doesn't settle it.

## Counting and showing

Shards count a ref as a repository, and don't know its parent. So the gateway names every ref before it chooses the largest groups. A zero answers "is this release fixed?",
so none is given for a damaged ref, from a sample, or while a shard is missing. The checker found a fourth case, which the first version got wrong: a ref whose first push isn't searchable yet.

The page asks for a repository's refs only when the picker opens. Asking with each view would cost everyone a request, and move the bar when the answer came.
The picker's field had `autofocus`, which Chromium also tried as the view loaded. An existing test caught its message in the console.
