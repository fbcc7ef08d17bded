# The room was overstated on shared and skewed disks

**How it showed.** Models that read the code and the journal noted three gaps. None was run. `spur up` calls each shard process a machine, so each counted their one disk as its own. An owner whose files all hash to one shard was judged by its mean over all shards, so the others would be stopped first. And a disk that is smaller than its twin's filled to the last byte.

**Cause.** The account went by machines' names, and by means.

**Fix.** Processes that listen on loopback report their file system, and share one account if it is the same. An owner holds at least what it has on the shard with the least room, scaled to all. A smaller disk [stops at its reserve](a-replica-without-room-never-returned.md).

**What remains.** Only the 16 largest owners of each replica are known, so the rest stop together when the room is gone.

**Cost.** An owner with one huge file on the tightest shard is stopped sooner.

**Tests.** `TestProcessesThatShareADiskShareItsRoom`, `TestAnOwnerWhoFillsOneShardHoldsAsMuchAsIfItFilledAll`.
