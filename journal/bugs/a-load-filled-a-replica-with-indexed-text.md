# An import left large replicas full for ten seconds, with idle cores

**Found by** [the deep cluster's second run](../the-deep-cluster.md#what-the-second-run-found). Only 9 of 112 readings of the status had both replicas of every shard, and shards computed for 29% of their six cores.

**How it showed.** Staging waits while a replica has eight pieces of text in memory, and after 10 s its pushes are published without it. We logged each merge and each wait of one shard that took in 1.7 GB.
The memory that waited crept up from 20 MB to 100, until staging stood still for 5.4 s. The merge that ended that took 12 segments of 76 MB out of memory in 2 s, so they already had their indexes.

**Cause.** A segment of over 4 MB of text gets an index, even in memory. A merge wrote a file only above the size of a piece, which used to be those 4 MB too. Then [pieces grew to 16 MB](../the-deep-cluster.md#why-the-import-was-so-dear) in large shards.
An ordinary merge of waiting segments could now make one in between, which had an index and no file. Indexing passed it over, and merging took it for fresh until the shard had been idle for 10 s. That is just when its pushes fail.

**Wrong guess.** We had suspected that large merges took all three mergers, or their memory. A merger was free during that wait. Large merges did hold waiting text until they ended, up to 29 MB each.

**Fix.** What gets an index gets a file. In a large shard's load, only indexing takes the text that waits, a whole piece at a time. A replica also has a merger for each core and two more, where it had three.

`spur-lab corpus load --mean-files 12` ran into one shard for 180 to 200 s, with the whole cluster on four cores of a very busy Xeon. The builds took turns, and the three changes weren't timed apart.

| From 512 MB on | Before | After |
|---|---|---|
| The replica was full for, s | 20.4, 6.1, 12.9 | 1.7, 3.7, 2.6 |
| The longest wait, s | 5.4, 1.1, 2.4 | 0.8, 1.1, 0.8 |
| Text at the end, MB | 1,656, 1,651, 1,776 | 2,017, 1,504, 1,758 |

Those cores were full, so the rate shows only the machine's noise. No wait reached 10 s, since an idle shard's smaller merges take such segments along after 2 to 3 s if any is due. Pieces reach their full size at 2 GB.

**Test.** `TestALoadOfALargeShardKeepsOnlyItsComingPieceInMemory`. Its first version passed without the fix, since eight of its files were under 4 MB.

**Cost.** A replica of several cores may run more merges at once, within the process's bound on their memory.
