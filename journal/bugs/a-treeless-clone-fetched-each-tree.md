# A treeless clone's push called its origin once for each commit

**How it showed.** A model that compared Spur with git's documentation pushed a shared clone made with `--filter=tree:0`. With 600 commits, nothing was searchable after 40 s.

**Cause.** Dates were read in the scratch repository, where git fetched each missing tree by a call of its own.

**Fix.** [The scratch repository only answers about ancestry](../evidence-for-readers.md). Dates are read in the clone, which never fetches.

**Cost.** Such a clone has no exact dates.

**Tests.** `TestATreelessCloneDoesNotCallItsOriginForEachCommit`.
