# A backup told nobody of a bad file in one of two checkpoints

**How it showed.** A model that reviewed the tests found it. The backup succeeded, and the shard was one fault from a loss until the next scrub.

**Cause.** A backup left its note only when it failed, and one whole checkpoint is enough for it.

**Fix.** It warns, and leaves the note when it succeeds too.

**Test.** `TestABackupReportsABadFileOfOneOfAShardsCheckpoints`.

**Cost.** None.
