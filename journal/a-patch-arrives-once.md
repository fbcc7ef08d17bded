# A patch arrives once

## The problem

A patch's arrival was the epoch that published its location, and its location is its key, which has its place on the mainline. So anything that moved a patch made it new: a pull that swaps the mainline,
a rebase, a filter, or a push token that sends a rewritten history again in parts. A merge also repeats all that it brings. Testers found five ways to get an old key reported as new, and six to miss one.

## Where the first arrival is kept

The gateway that replaces a patch must learn when the old one arrived. Its tree has only keys, blobs and dates.

| Option | Outcome |
|---|---|
| Shards hand the arrival on, as they apply the push | It works only if the blob stays, and a rebase moves line numbers. Staging runs ahead of the log, so replicas can differ. Kept only for patches of format 7 |
| The gateway asks the shards | A push would need every shard, and a filter would export a whole history. Not built |
| Take the history's last push for every old patch | A follower that runs from cron gets all of them again. Not built |
| Write the epoch into the key | It isn't known until the push is published |
| **Write the push's number into the key, and keep a row for each published push** | Chosen. A replacing push reads those rows, and writes the epoch into the new key. Shards take the smaller of that and their own |

No file of a shard changed. The same rows give a feed its dates.

## Which patch continues which

A replaced patch hands on to at most one patch of the same push, at the same path: its own commit's, or after a rewrite, one with the same blob or the same signed lines.
A push that only names a blob has no lines to hash, so the gateway then reads both from the shards, within a budget. The first version didn't, and a rebase repeated whatever a fork had sent first.

A long history goes in parts, and the first removed everything after it. An unfinished part now leaves what lies beyond its end, and a stub for each patch that it has displaced. A stub has no text and no path, and the last part removes them all.

The first version kept the first commit's id in the key, and so in cursors. A tester read a purged commit's id from one. It is now a hash.

## Merges

| Option | Outcome |
|---|---|
| Drop a merge's patch from events if a side patch has the same blob | It misses every branch with two commits to a file. Kept for clients that say no more |
| Give merges no events | It misses a resolved conflict, and every match of `is:mainline` |
| **The client says which lines of a merge's patch its side commits have** | Chosen. A query that goes by single lines gets no event for those. Any other query may match the sum and no part, so it still gets one, unless all of those side patches are old |

## Withheld histories

A cursor kept a place for the first 100 withheld histories, and passed over the rest. Most need none: they have no patch yet, or none that is unread. The catalog now says when each last had one. Past 250 that do, the page is refused, and nothing is lost.
A watch that is made during an import starts that history at the import's first part.

## Putting stored histories right

The server keeps a hash of the mainline's ids. It is absent if any push lacked side commits' dates, as all of format 7 did. A whole clone compares it with git's, and sends everything if they differ. One rule thus covers the upgrade and a pusher that lied about a parent.
Keys that stay are left alone, so only new dates and the merges inside branches are written. Those merges' patches give no event.

## What was checked

- `TestPatchesAndEventsAreGits` compares lines, dates and events with git after each of eight random steps. Its first 500 seeds had two failures. One was the rebase of a named blob, above. In the other the model was wrong, since `git rev-list A ^B` lists ancestors of B if clocks are skewed. 500 new seeds then passed.
- Two real histories were stored by b65a846a, upgraded and pushed again. A watch had the same 793 events with the same ids, and no new one.

| | Commits | Side commits with patches | Dates that aren't git's | Lines that `git log -m` adds | Not found | Uploaded to put it right |
|---|---|---|---|---|---|---|
| Click | 3,460 | 1,674 | 0 | 73,638 | 0 | 3.6 kB |
| Requests | 6,501 | 3,319 | 0 | 114,662 | 10,165, all in one binary file | 6.5 kB |

A fresh import of each gave that watch 229 and 311 events, where b65a846a gave 323 and 470.

## What it costs

- A key is about 16 bytes longer, and some 40 more once it has been handed on. The hash stands before the path, so keys share less. The effect on stored bytes wasn't measured.
- A replacing push holds about 256 bytes for each patch that it replaces, and reads one row for each earlier push.
- `spur push` walks the mainline once: a push with nothing to send took 0.2 and 0.3 s in all for those two, on a busy machine. A sync does so after each start, and fetches its whole clone for that.
- The catalog has a row for each push of a history, until that history is deleted.

## What remains

- A replica that replays the log may lose the arrival of a patch of format 7 that a later push has changed.
- A feed has the newest 50 events by the epochs of an import's parts.
- `TestPatchesAndEventsAreGits -patch-seed 3080 -patch-seeds 1` fails, alone of seeds 3000 to 3099. A pull moves a merge with a conflict off the mainline, and the new merge's equal patch is reported again. The cause isn't known.
- After a restore, a push that was lost and is sent again gives its events new ids.
- Only a whole clone can tell that a pusher has lied about a parent.
