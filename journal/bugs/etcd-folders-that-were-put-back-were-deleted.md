# etcd's folders were deleted when they were put back

**Found by** a model that tested backups and recoveries.

**How it showed.** Three members started once without their disks, and founded an etcd. The catalogs said to put the folders back. As the operator did so, host by host, each member deleted its own. A confirmed revocation was lost.

**Cause.** A folder of another founding than the majority's counted as empty, whether or not that majority had ever held the log. Refilling it began with `os.RemoveAll`.

**Fix.** A running member says whether it has found an entry of the log. A folder that has entries waits for a majority that has none, and no member starts beside a running one of another founding, even with `--unchecked`. Both foundings have one Raft id, so the logs would otherwise have met in an election.
Only a folder that is known to be of the majority's founding is deleted. Any other is set aside.

The other calls that remove a folder were read too. Setting one aside used to remove the second copy, which could be the cluster's own after an earlier recovery and an empty start. etcd's and the catalogs' folders now displace none. A killed backup's work folder, which nothing removed, now goes with the next run.

**Tests.** `TestFoldersThatArePutBackOneAtATimeLoseNothing`, `TestADiskFromBeforeARecoveryIsRefilled`, `TestKeepRemovesNoEarlierCopy` and `TestABackupRemovesOnlyTheWorkFoldersOfKilledRuns`.

**Cost.** Those folders take room until the operator removes them.
