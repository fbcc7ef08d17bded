# A restore without the records brought back a choice that had ended

**Found by** reading the random test of mirroring, which let this case pass.

**How it showed.** The admin opened a repository whose remote was closed. After a backup, the remote opened and closed again, which ends that choice. Once the backup was restored and `--data` lost, the repository was public, and got new commits.

**Cause.** Only the record knew of the later closing.

**Fix.** The notes in `source` carry the cluster's epoch, and a recovery moves that on by billions. Notes from before one count only if a record knows of a closing, and that pass renews their epoch.

**Tests.** `TestARestoreBringsBackNoEndedChoiceWithoutTheRecords`, `TestAChoiceOutlastsARestoreAndALaterLossOfTheRecords`. `TestAPassPutsEverythingRight` no longer excuses it.

**Cost.** A search that concerns no shard, in each pass. After a recovery, one write for each closed repository; and where `--data` isn't kept, the admin must open those again that should be public.
