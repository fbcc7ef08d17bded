# One hung read froze a whole shard process

**How it showed.** While reads of one shard's files hung, the process's other shard and its metrics stopped too. A model that tried the manual's stated limits found it.

**Cause.** Short reads were raw system calls, for which Go's collector waits with all else stopped.

**Fix.** All reads are ordinary calls, and the other path is deleted.

**Test.** `TestNoDiskIsReachedByARawSystemCall` keeps such calls out of the sources. Showing the freeze takes a tracer that holds a read, and with one the process now goes on answering.

**Cost.** About a tenth more CPU while reads miss the cache, by [the earlier measurement](../beyond-the-engine.md).
