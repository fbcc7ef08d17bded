# Spreading a blob's locations

## The problem

A shard held a blob with all its locations. The brief's 12 billion files have 30 to 60 million empty ones, so one shard would have had
six to eleven times the 6 million locations of the others, and no split could divide it. With 8 shards on 8 processes, and only empty files pushed, two processes held them all.

## Options

Only the last was built. The others were dropped on paper, for the reasons given.

| Option | Why not |
|---|---|
| Place a popular blob's locations by repository, under its own id | Every place that asks "whose is this id?" needs a second rule: the cut of a half, its replay of a parent's slices, the rebuild of a tree, `verify`, offers of lost content, and the sifting of bundles. A removal must know which rule placed its file. One monorepo's empty files still land together. |
| The same, and move the old locations | A step that changes two shards at one epoch, for locations that one shard has already proved able to hold. |
| Let each push decide, and mark the location | The shard of the blob's hash doesn't know that there are others. A first page would show its locations as all, and a later page would repeat the blob. |
| A fixed list of well-known blobs | It would miss a company's own vendored files. |
| **Aliases** | Chosen |

## Aliases

A location of a spread blob is stored under the blob's id with byte 16 changed, which is the first byte that chooses a shard. The tree stores that id too.
So shards, splits, repairs and backups see ordinary blobs, and a removal finds its file as before. The id itself is an alias, so nothing moves, and 5d20ddae's data needs no conversion.

- **How many.** At most 256, and one on each shard. By arithmetic, 60 million empty files then make 256 of 2,000 shards 1.04 times the median. One on each shard keeps a small cluster's pages from filling with aliases. It is the lowest there, which is also the lowest on one of that shard's halves, so no split hides one.
- **Which blobs.** The empty file always. Any other once it has 10,000 public locations and a twentieth of its shard's. A caller can tell from its cost that a blob is spread, so private copies don't count. A share picks the same blobs early in an import as at its end, so little is left on the first shard.
- **Pushes.** A push puts up to 256 copies of a blob on one shard, so a usual one touches no more shards than before. If it only names the blob, and that shard lacks the content, the gateway copies it from another. Shards keep decoded text and not the pushed bytes, so a slice can now carry that form.
- **Pages.** Aliases are neighbours in the order of ids, so the gateway renames each hit and keeps the best. The cursor lists the spread blobs that were given. The result's locations are merged from all aliases in one round, and its lines come from one alias in a second. Counts and exports go by location, and needed only the renaming.

## Checks

`TestSpreadBlobsAnswerAsIfOneShardHadThem` gives the same pushes to a cluster of one shard and to one that grows from 5 to 8, and requires equal pages, counts, exports and folders.

One run of each, on 8 shards in 8 processes with two replicas, four cores of a very busy machine, and 666,600 private empty files in 600 repositories. Times are medians of 60 searches over HTTP.

| | 1c6e3c90 | Spread |
|---|---|---|
| MiB of runs in a process | 106.8 in two, and none in six | 24.7 to 27.5 |
| A search whose one result is the empty file | 2.1 ms | 4.9 ms |
| The same, with 10,000 locations | 67 ms | 104 ms |

## What remains

- A page with a spread blob takes two more round trips, the first to as many as 256 shards.
- If a caller loses a repository between two pages, a spread blob that ranked by it may come later than an unspread one would. It is neither repeated nor left out.
- A private blob stays on one shard however many copies it has, and so does one of over 1 MiB, or any after the first 512.
- Locations that an earlier release stored stay where they are until their files change.
