# The deep cluster

## The question

Do 32 full shards import, merge, serve, fail and come back, when each replica has one core, 4 GB and a real disk to itself?
One machine can't say. Their 64 replicas need 500 GB of disk and ours has 80, and its page cache would hide every read.
We want the p99 at the peak for ten minutes, what a replica can carry, the wait that this projects over 2,000 shards, and how long a replica takes to return without its disk.

A second cluster of 16 small machines asks whether the new files survive a real power cut, and whether 5d20ddae upgrades in batches on separate machines. Killing processes drops no unsynced write.
