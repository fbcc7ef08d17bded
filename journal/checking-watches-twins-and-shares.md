# Checking watches, twins' copies and shares

A model that wrote none of the changes after bb5efe47 read them for their assumptions, and tried those on the real programs, on six cores of a busy machine.
Reading found three faults, and the random runs found none of them.

## What broke

| Fault | How it was shown | Outcome |
|---|---|---|
| Any of a user's tokens could list all their feeds' URLs. A leaked one then read new repositories' names and paths after its revocation | On `spur up` | Mended in 2d2a00b0. A token is shown only feeds that end with it |
| A JWT of an hour could sign a browser in, whose watch had a feed for 90 days | By a gateway's test | Mended with it |
| On GitHub's cloud, an organisation that failed in three passes had its users' tokens deleted. Before organisations failed alone, that ended the pass | Only read, and then tested on the rules | Mended in 6a5a5d26. They read nothing meanwhile, and keep their tokens |
| An export's cursor got 410 at a gateway whose clock was an hour ahead of the first one's | Under the checker, 11 times | Left, and stated. Nothing wrong is shown |
| A token that was made while its gateway's clock was 400 days behind got 401 | Under the checker, 3 times | Left, and stated |

The other way to mend the feeds was a key for each token that lists them. That needs a second token checked at each read, where hiding needs nothing new.

The mending of tokens has a price. While an organisation keeps failing, no one's tokens are deleted for leaving, though they get 401.
So it covers only what used to end the pass. A failing team or repository [was added later](bugs/a-failing-team-deleted-tokens.md).

## What held

| Aim | Commit | What was done | Result |
|---|---|---|---|
| Every promise | 5fdf0f19 | Seed 70111: 30 kills, pauses, cuts, wipes and rollbacks on 15 processes in three zones, with 10,094 first pages, 1,453 pushes and 2,973 reads of watches | No broken promise |
| The same | 43c5ee2a | Seed 70222: 36 faults, 10,976 first pages, 1,789 pushes and 3,096 reads of watches | No broken promise |
| The same, after both mends | 6bc7e7cc | Seed 70333: 32 faults, 10,406 first pages, 1,663 pushes and 2,826 reads of watches | No broken promise |
| Twins' copies | 5fdf0f19 | 20 rounds under the checker, while 2 shards became 10: twins with flipped bytes, killed in mid-copy, rolled back, or merging an import | 57 of 73 copies ended, and 62 restores. No broken promise, and `spur verify` agreed |
| The same, with a third replica that comes and goes | f6801690 | Two more seeds, once halves were cut out of the parent beside them | 105 copies in each, and no broken promise |
| The same in an upgrade | 2d2a00b0 | Eight wiped disks between 5d20ddae and this release, forwards, back, and after the finish | 10 copies, and no broken promise |
| Gaps in watches | 5fdf0f19 | Five followers, with pages of 7 to 1,000, through 147 pushes and rewrites, 78 changes of settings, a split and three kills | Each had all 10,884 patches that remained, and none twice |
| The same | 6bc7e7cc | Two more seeds, with nine resizes and 17 kills | None of 62,543 patches was skipped or repeated |
| Shares' leases | 6bc7e7cc | Through the API, one of two shares lapsed, began a pass, was ended, and began anew | Only its members got 503, also for feeds and an old snapshot. An ended pass renewed nothing, and no right came back |
| Watches' access and text | 5fdf0f19 | Access lost and regained, a purge, bad cursors, and escapes and shell text in a path and a line | Feeds followed at once. Text stayed text in the feed, the terminal and `--exec` |
| The scan | 01a738eb | `spur-lab bench exact` with 400 queries on moby, test262 and zig | All 800 exports and pagings were exact |
| Pages of forks and tests | 01a738eb | 447 searches by three callers, in pages of 1 to 300, beside f4043ce1's pages of 1,000 | The same files in the same order |
| A cut-off from neighbours | 43c5ee2a | 256 shards in 48 processes on one core, under 40 callers. Nearly every search took a sample | All 3,118 pages without `budget` equalled the idle cluster's. The 97 with it were in order |

## Faults that were new

Each ran under the checker at 5fdf0f19, and touched only the cluster's own processes.

| Fault | Means | Result |
|---|---|---|
| A slow disk | `strace` delayed each `fsync` by 0.3 or 3 s, and each `pread` by 20 ms, in etcd's leader, the leading catalog, a shard process, and all of them | No broken promise. Searches stalled for 0.7 s at most, and pushes nearly stopped at the worst |
| A limit on memory | `RLIMIT_DATA` at 0 to 32 MiB over each role's use, during pushes of 20 MB | 16 processes died. All 28 acknowledged pushes were whole, and no promise broke. It doesn't bound the page cache, as a container would |
| A jump of the clock | A build whose `time.Now` adds an offset from a file: ±45 s, ±1 hour and ±400 days, in the leader, a gateway, etcd with the shards, and all | Only the two faults above, and the known 401 while every clock is a year ahead. The store was a folder |

## Tests that changed

The test of a backup's failing assistants is as strict: it no longer forbids the copy of a sound object, and now requires that a spoilt one was read.
The others only follow renames, give searches a longer timeout, or order a model's events.

Of six reproducers that were fitted to the loss of `--table-mib` or to trust, two were as strict. Four were weaker, and pass now that they aren't:

| Reproducer | What it had lost |
|---|---|
| Named blobs pass the room for files | It counted garbage as tables, and not the disk. They take 1.6 MiB of heap and 13 MiB of disk |
| A split refuses pushes | Nothing was nearly full. With disks at 60%, the split waits for room and no push is refused |
| The empty file fills one shard | It no longer judged the balance. The fullest process has 1.1 times the median |
| A listed folder loses its refs | It ran only with trust. Without, the branch stays and the sync fails |

## Not checked

The sync's side of shares, its rechecks and idle repositories were only read. Feeders' whole bundles were read, and ran in every cluster above, but no zone returned at width.
Nor were recoveries under the checker, a power cut, S3 under a wrong clock, or the latency beside earlier releases.
