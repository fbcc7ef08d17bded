# A fetched access table was not noted

**Found by** a run of CI beside other load.

**How it showed.** `TestRestartsJustAfterTheUpgradeAreNotTakenForARollback` failed once on a busy machine: a shard process that had served and stopped had no `seen` file.

**Cause.** By reading: the note was written only for an update. A process that fetched its table at the log's head, and stopped before the next entry, had been given none. It could then not have told of a rollback.

**Fix.** A process notes the log's head, with its writer, as soon as it has proved its table there.

The first fix wrote the table's position, and only if there was no note. A tester of the core then let a rollback pass in two ways, each with a process that stopped within one entry and had the only newer disk: it had an older note, or the log had dropped that entry's hash and the note named no writer. A repository that had been made private was public again.

**Tests.** `TestAProcessNotesATableThatItFetchedBeforeAnyUpdateComes`. The test that failed is unchanged.

**Cost.** None.
