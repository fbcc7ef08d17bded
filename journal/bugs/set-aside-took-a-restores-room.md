# Folders that were set aside took a restore's room

**How it showed.** A model that tested recovery restored a backup on the cluster's own disks, which were 56% full. Half of the shards kept one replica, and all pushes were refused. The status asked for more machines, and the manual allowed removing `set-aside` only once all replicas were back.

**Cause.** The replicas that had applied lost entries were set aside, and nothing named their room.

**Fix.** On a disk that is short of room, the status names those folders and their size. It says to remove them if every shard serves and nothing is damaged, and otherwise to move them. A restore claims no room for the files that it links from them.

**What remains.** The operator must act. Those folders may have the only copy of the writes that the restore gave up, so Spur doesn't remove them.

**Cost.** None.

**Test.** `TestTheStatusSaysWhatWaitsForRoomAndWhatWouldEndThat`. The reproducer now does what the status says, if the cluster isn't whole by itself.
