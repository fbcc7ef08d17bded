# A million oversized files slowed every search

**How it showed.** One push named a million files as oversized. Each search of content then took 0.2 s, and of 64 at once, 63 got 503. A model that tested a shard's engine read it in the code, and another ran it.

**Cause.** An answer counts the oversized files in its scope, and a shard tested each one's access and life for that.

**Fix.** A run remembers which of them share a repository and its settings. One test serves all of those, and each then costs a look at one bit. The count is still exact, and those 64 searches take 0.2 s together. A cap on it would have been simpler, but a weaker promise.

**Test.** `TestReadableOversizedFilesAddLittleWorkToASearch`, `TestOversizedFilesCountTheSameByRepositoryAsOneByOne`.

**Cost.** Four bytes for each such file. A query with `path:`, `lang:` or a class of file still tests each one that its lists admit, as slowly as before, and behind brief searches. `TestOversizedFilesAddLittleWorkToASearchThatExcludesAPath` is marked for that: an exact count must match each path.
