# Stored paths add up in a shard process's memory

This page mended the length of paths. The number of files [has a limit now](../room-for-files.md), and the rest is as it was written before that.

**How it showed.** Found by [the run of the worst inputs](../floods-and-worst-inputs.md). Fifty repositories, each at the limit of 64 MiB of very long paths, were pushed with one content. The gateway took 44, and both replicas of that content's shard died at a cap of 1.5 GB.

**Cause.** A shard kept every path whole, in memory. [The limits](long-paths-filled-memory.md) bound a push and a repository, but whoever may push can make more repositories.

**Fix.** A run keeps its paths of over 256 bytes in a file of their own, and reads them through the checked cache. A merge writes them there as it goes. Ordinary paths are where they were, so real repositories seldom touch the file.

| Also weighed | Why not |
|---|---|
| Map a run's file | The kernel could drop its pages, but they would come back unchecked, and a bad disk would give wrong paths |
| Read all paths through the cache | Every filter and sort would pay for it |
| Limit the cluster's sum of long paths | One owner's paths would refuse another's pushes. And what is deleted stays until a merge, so pushing and deleting would pass the limit |

**What went wrong on the way.** Publishing a push looks each of its paths up in the older runs, and each step of that search now read a path. The sixth push below took 2.1 s to publish, and 3.5 s with paths of 270 bytes, where a shard has 4 s.
The search now reads into one buffer, and begins where the last one ended. It also ran outside the guard that turns a bad read into damage, and is inside it now.

**Cost.** One shard with a cache of 128 MiB took six pushes of 64 MiB of paths each, all of one content, and then merged them. Single runs, on four cores of a busy machine.

| Paths of | | `RssAnon` after the first push, the sixth, the merge (MB) | The sixth push: staging, publishing | A regex that reads most paths |
|---|---|---|---|---|
| 4,096 bytes | before | 379, 699, 502 | 4.0 s, 0.17 s | 1.9 s |
| | after | 314, 351, 198 | 3.6 s, 0.48 s | 3.0 s |
| 270 bytes | before | 553, 942, 658 | 5.6 s, 0.60 s | 2.5 s |
| | after | 475, 346, 311 | 9.9 s, 1.15 s | 5.0 s |

Fifty such pushes of the longest paths, 3.2 GB, and their merge into one run, peaked at 581 MB. With merges held off, each unmerged run of them added 0.1 s to publishing the next, which passed 4 s at about 35.

A search isn't charged for reading long paths from disk, though its deadline holds. A run that loses that file is lost as if its tables were.

**What is open.** Each file still takes about 70 bytes and up to 256 of its path, and nothing limits how many a token may store. No fixed limit would do, since the number that fits depends on the machine, and real repositories have millions.

Two fixes were built as trials, and neither was kept. One shard process with a cache of 32 MiB took ten pushes of 200,000 files, with paths of 194 bytes and one content. Single runs, side by side on four cores.

| | `RssAnon` after one push, after ten (MiB) | Peak (MiB) |
|---|---|---|
| As it is | 244, 820 | 1,401 |
| All paths in the file of long ones | 229, 460 | 700 |
| A large push waits while the tables hold over 150 MiB | 255, 385 | 676 |
| That, after a kill and a start | 770 | 1,380 |

*All paths in the file* only lowers the slope, and short paths gain nothing. The other tables can't follow them as they are: searches and merges take rows and posting lists as slices of memory, and a merge builds its whole output there.

*Waiting for room* held while the process ran. Seven pushes were reported as lag, and a small one became searchable. But the leader publishes without a shard that is down, and a replica must then stage those pushes or stay behind for good.
So one restart undid it. By reading, it has a worse fault too: a waiting push that names content by id holds the snapshot horizon, without which deleting repositories frees no room.

So a bound has to refuse a push before it is acknowledged. The catalog would have to count each shard's files, also those of pushes in flight, and know what each process can hold. One pusher could then have everyone's pushes refused, unless owners had quotas. That wasn't built.

**Tests.** `TestTheLongPathsOfManyRepositoriesDoNotAddUp`, `TestLongPathsStayOutOfARunsTables`, `TestABadLongPathIsDamage`, and a quarter of the shard's random histories.
The first waits until each shard process holds less than its 384 MiB of paths. With a cache of 128 MiB, a sound one stayed at 317 to 381 MiB for three minutes, so the test could have failed by chance.
It now has a cache of 16 MiB: a sound process held 203 to 260 MiB in three runs, and one built to keep all paths in memory never came under 384.
