# Quotas on the shards' disks

## The problem

Nothing limited an owner's bytes. One push token sent 240 to 320 MB to four disks of 100 MB, and every push was acknowledged. From 50 to 100% of other owners' pushes then weren't searchable
within a minute. In one run of three, deleting that owner's repositories didn't help, because the merges that would drop them had no room.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A fixed quota for each owner | No default suits both a public host and a company with one organisation, and many owners within their quotas still fill a disk. |
| Count each owner's bytes in the catalog | Trees have no sizes, so a removal's is unknown. Estimating it lets a pusher shed a huge file's bytes by deleting tiny ones. Stored repositories would all start at zero, and every push would write another row. |
| Refuse everyone below some free space | The owner who filled the disks then stops all others. |
| **A quota that is a multiple of the room left, with holdings that shards sample** | Chosen. It needs no ranking and no setting, adds nothing to the log, and measures nothing until a disk is crowded. |

A crowded replica samples 2,048 of its locations and 2,048 of its bytes of content. Sampling only locations would miss a few huge files. An owner pays in full for content that it shares, so its quota doesn't depend on what others have stored.

## What went wrong

Each row is one run of the scene above: 40 pushes of 8 MB of random letters, beside two small pushes a second by others, on four cores of a very busy machine.

| Version | The owner's pushes taken | Others' refused meanwhile | Afterwards | Merges that met a full disk |
|---|---|---|---|---|
| A byte counts twice until it is indexed | 8 | 21 of 39 | 18 of 20 | Yes |
| Three times, and the room allows for the reserve's own growth. Large merges run alone | 6 | 47 of 181 | None | Yes |
| Small owners go by the measured room, and a crowded replica saves after a merge | 5 | None of 35 | None | None |

- Random letters take 2.3 times their size, where source code takes under one.
- A push is pending, and on disk too, for as long as its slowest shard takes. Counted twice, it hid the room that its owner had left to others.
- A merge's inputs stay until the next save, up to 30 s later, so two merges in a row needed twice the reserve.
- Sixty forks of one file, on a disk with room for one, were refused for bytes that would never be stored. A push that only the estimate keeps out now waits for the reports.
- A simulation then showed the large owner taking the small owners' allowance before any report named it. So that is now limited for each owner too.

## What remains

- An admin can't set a fixed quota.
- A push is refused only after its upload, whose objects are then collected as any others that nothing holds.
- A disk that is smaller than its twins' can still fill, since a shard with room on one replica stops no push.
- The room assumes that pushes fall evenly. Content that was chosen to hash to one shard is caught only as that disk's reports show it.
- Only the 16 largest owners of each replica are known. The rest stop together, when the room is gone.
