# Each push kept two copies of its repository's readers

**How it showed.** With 10,000 readers, each push kept about 450 KiB of a catalog's disk until the horizon passed. A model that tested the write path found it.

**Cause.** A push replaces its repository's row twice, and the history kept each whole.

**Fix.** From format 6, the history's copy has no readers. Nothing read them: rights at a past epoch go by the Word.

**Test.** `TestPushesKeepNoCopiesOfARepositorysReaders`.

**Cost.** None known. The current row is still written whole, and compaction drops its old versions.
