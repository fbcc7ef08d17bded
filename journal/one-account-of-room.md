# One account of the disks' room

## The problem

Only pushes asked for room, by [quotas](quotas.md). Placement, splits, merges and the slice log each had a rule of their own, and refilings, dates, copies, rescues and upgrades had none.
Testers filled the disks by five ways round the quotas, and three of those never healed.

## The design

`room.Books` describe a disk: its free space, what is passing or still in memory, and a standing reserve for its largest merge and for a second row for each location. A shard process and the leader work them out by the same code.

| Writer | Who decides | If it doesn't fit |
|---|---|---|
| A push | The leader, by the roomiest replica that keeps up | It is refused |
| A push on a replica with less room | That process | The replica yields to its twin, and is moved or copies it later. With no such twin it takes the reserve |
| A refiling | The fold, by the room that the leader writes in the entry | It is postponed, and the change holds at once |
| A new replica, a split | The leader, and then the process | It waits. A stale folder goes first if a twin has all of it |
| A merge, an upgrade | The process. These may borrow the reserve | It waits |
| A deletion, any step of the log | Nobody | Its runs go to memory, up to a bound |
| A rescue | Nobody | It only renames |

## Options

None of the rejected ones was built.

| Option | Why not |
|---|---|
| Go by each shard's fullest disk | One machine's full disk would stop all writes |
| Let a refiling wait until there is room, however long | The snapshot horizon can't pass a refiling, so no later deletion would ever free that room |
| Refuse a change of readers | It may be a removal |
| Keep the reserve as a file, so that other data can't take it | It would starve an etcd or a catalog on the same disk sooner, and the other data would take it as soon as it was let go |
| Abandon the published pushes of a deleted repository | The replica could no longer answer for the snapshots in between, and a deletion by a push would still be out of reach |
| Let every replica stop at its reserve | After a restart on full disks, neither twin could replay what it had, and the shard would be missing |
| Refuse every merge whose estimate doesn't fit | A run gives only a lower bound on what it ends. After a large deletion the estimate is far too high, just when the merge matters most. So such a merge is tried alone, every 10 s |

Dead rows count as the use of the reserve's second rows. Otherwise the first refiling would take the room twice, and stop pushes.

The seeded test failed in 3 of its first 114 seeds. One was [a deadlock of a save](bugs/a-deletion-on-full-disks-stopped-a-shard.md). In two, a small owner found no room. By reading, a new replica's own share of the reserve, and runs that were still in memory, had counted nowhere.
Our mending of that counted an index for all text that had none. Tiny shards never get one, so disks that were half full refused pushes and replicas.

A later seed lost the roomier twin's machine while the other disk had only its reserve, and all pushes were refused until its return. That is the design, so the test now allows that one state.

Our first price for the admin's pushes added 128 bytes for each row, which their size already had. It refused a second push of 100,000 files on disks that were a tenth full.

## What a push token may learn

The page on quotas ends with one option that was to end the leak: store such a token's content again, under another id. We measured its premise before building it, on a segment with 1,675 files of Go's source:

| A file of 1 MB of random letters | The segment grows by |
|---|---|
| Is the first such | 3,066 kB |
| Is new, beside another such | 2,532 kB |
| Is stored again, under another id | 2,465 kB |

An index shares its directory and its lists among files, so a right guess would still be 67 to 601 kB cheaper than a wrong one. The token could measure 25. So no design that shows a token the true room ends the leak.

What is built hides the room. A token's verdicts use figures that are drawn once, and stay until the true ones leave a band whose ends are secret. Repeating a question then tells nothing new, and a step can't be approached, since nobody knows where it is.
