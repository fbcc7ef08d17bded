# A fetched access table was not noted

**Found by** a run of CI beside other load.

**How it showed.** `TestRestartsJustAfterTheUpgradeAreNotTakenForARollback` failed once on a busy machine: a shard process that had served and stopped had no `seen` file.

**Cause.** By reading: the note was written only for an update. A process that fetched its table at the log's head, and stopped before the next entry, had been given none. It could then not have told of a rollback.

**Fix.** A process with no note writes its table's position at once.

**Tests.** `TestAProcessNotesATableThatItFetchedBeforeAnyUpdateComes`. The test that failed is unchanged.

**Cost.** None.
