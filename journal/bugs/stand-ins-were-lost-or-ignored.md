# A backup's stand-ins were missing, dropped or ignored

**Found by** models that read [the guard against overlapping runs](cut-off-backup-erases-a-finished-one.md). The first row was found while mending the others, and is in fed33ff0 too. Each showed on a mock.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A single run left no stand-in for a write that could still erase its object | A write that was tried again counted as answered, though its first attempt could still land | The note stays | `TestACopyTellsOfAnAttemptThatMayYetLand` |
| A restore ignored a stand-in, and a later run removed it | Both went by the notes, which expire | A restore always looks for stand-ins, and a run reads an object before it removes its stand-in | `TestAStandInStaysUntilItsObjectHasBeenRead` |
| A state from before a loss wasn't offered, and `--from-epoch` read no stand-in | That view of a backup hides the notes | Likewise | `TestAStateFromBeforeALossIsRestoredFromItsStandIns` |
| A note with a bad byte guarded nothing, and one that got 500 failed every run | It had no checksum, and its time was inside it | The time is in its name. A bad note names all that is new | `TestADamagedNoteStillGuardsWhatItNamed` |
| An erased object that stayed listed failed every run for a week, and was then vouched for | Runs believed an unfinished run's check, from before the erasure | It is copied again, and a note goes only after its stand-ins are stored | `TestWhatAnUnfinishedBackupCheckedIsReadAgainIfAnotherMayEraseIt` |
| A restore that went on didn't name a damaged bundle | It had noted the bundle as checked | It notes only good ones | `TestARestoreThatGoesOnStillNamesWhatItSalvaged` |

**On Garage.** A proxy held back the first PUT of each of 200 bundles. After the run it sent each once, and closed the connection just as Garage had stored it. On three hosts, Garage erased 7 of them, in each of two runs.
fed33ff0's backup had exited with 0, and restored 193 of 200 files. This release's restored all, from stand-ins. A single host erased nothing in 1,200 such writes, which is why earlier tries had seen none.

**A first fix** had each run read all that the notes name. Each run that was cut short then left the next one more to read, and `TestABackupThatIsCutShortAnywhereLeavesAWholeOne` never ended.

**Cost.** One more listing of a bucket for each run, and of the backup for each restore. A write that is tried again has up to 256 objects stored twice for a week.
