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

## The room tells a pusher what was stored

A token that can only push [pays for all that it sends](bugs/a-quota-confirmed-a-guess.md), but the room is measured on real disks. So it can find the size at which pushes are refused, push a large file, and find that size again.

That follows from three properties together: a content is stored once, pushes are refused as the disks really fill, and they are taken again once there is room. The point of refusal then moves with what was stored, and a pusher can approach it as often as it likes. None of these was built:

| Option | Why it doesn't do |
|---|---|
| Round the room, or blur it | The pusher fills up to a step, and [a blur can be averaged away](bugs/the-room-for-files-confirmed-a-guess.md) |
| Count pushes at their price, from one measurement | Prices overstate, so the count runs out on disks that don't fill. Each new measurement tells the difference |
| Have shards count what copies have saved as used | A file's part of a segment's index is only an estimate, and a large file shows its error |
| Price every private location in full, and measure nothing | It ends the leak. But the price must cover random letters, so a full shard's 8 GB would count as about 75, and tokens would be refused on disks that are a tenth full |
| After one refusal, stop the token until the admin acts | Two tokens make the two measurements, and deleting would no longer help |
| Never refuse such a token | One of them could fill the disks again, and the lag of its pushes would then tell the same |
| Store such a token's private content again, under an id of its repository's | It ends the leak, and is the one to try. Every fork that CI pushes would be stored whole, and results and `blobs/missing` go by blob id |

## What remains

- An admin can't set a fixed quota.
- A push is refused only after its upload, whose objects are then collected as any others that nothing holds.
- A disk that is smaller than its twins' can still fill, since a shard with room on one replica stops no push.
- The room assumes that pushes fall evenly. Content that was chosen to hash to one shard is caught only as that disk's reports show it.
- Only the 16 largest owners of each replica are known. The rest stop together, when the room is gone.
