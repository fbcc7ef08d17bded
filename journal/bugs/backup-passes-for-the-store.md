# A cluster took its own backup for its store

**How it showed.** Three machines were started with their backup as `--store`. They acknowledged a push into it, and then refused their real store. Found by a tester of the store's fixes.

**Cause.** The rule that lets a store lose only its marker asks for an archive that runs from the older checkpoint to past the marker. A backup's one mark, of this term and two checkpoints old, met both ends.

**Fix.** A store whose archive ends with a backup's mark is refused first of all, and such a mark never counts as part of the log.

**Test.** `TestACatalogNeverTakesItsBackupForItsStore`.

**Cost.** None.
