# Deleting a slow push hung every replica of a shard

**How it showed.** A push of 300 KB named one text at 20,000 paths that end in `.1a`, `.1b` and so on. Deleting its branch made the shard missing for minutes. A model that tested the write path found it.

**Cause.** Files that had waited for their content were classified under the push's lock, which applying the deletion needs. Each extension of a manual page also cost a reading of the text.

**Fix.** A copy of the waiting files is classified without the lock, and gives way after each. Manual pages share one reading, unless their extension has rules of its own.

**Test.** `TestAPushCanEndWhileItsWaitingFilesAreClassified` and `TestManualPagesOfAnyExtensionShareOneReadingOfTheText`.

**Cost.** One copy of a blob's waiting files. Two batches may classify the same ones at once.
