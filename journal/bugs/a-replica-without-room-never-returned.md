# A replica without room never returned

**How it showed.** A model that tested storage filled the smaller of two disks with pushes, and deleted them all. The replica downloaded its checkpoint 823 times, and stayed out of service. A model that tested faults saw the same on a disk that was 41% full, after a long absence.

**Cause.** The replica took pushes until its disk was full, and then couldn't reach the deletion in the log. Before a restore or a copy replaced its folder, it copied all content that the new one lacked to the same disk.

**Fix.** A rescue renames the segments. A replica whose twin has room stops at its disk's reserve, and says so. It asks the twin to drop what is dead, and copies it once that fits. A copy claims its room first, and if the old folder is in the way, that goes once a twin has staged everything and no repair is open.

**Cost.** A rescued segment is kept whole while a repository is damaged, with the content that the replica has anyway, and with what is deleted later. A replica on a smaller disk falls behind sooner.

**Tests.** `TestAReplicaOnASmallerDiskYieldsAndReturnsAfterADeletion`, `TestAStaleFolderMakesRoomForItsReplacement`, `TestWhatOnlyAReplacedFolderHasIsRescuedOnce`.
