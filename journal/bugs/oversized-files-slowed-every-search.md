# A million oversized files slowed every search

**How it showed.** One push named a million files as oversized. Each search of content then took 0.2 s, and of 64 at once, 63 got 503. A model that tested a shard's engine read it in the code, and another ran it.

**Cause.** An answer counts the oversized files in its scope, and a shard tested each one's access and life for that.

**Fix.** A run remembers which of them share a repository and its settings. One test serves all of those, and each then costs a look at one bit. The count is still exact, and those 64 searches take 0.2 s together. A cap on it would have been simpler, but a weaker promise.

**What the first fix left.** A query with `path:`, `lang:` or `is:` still tested each file. Now those of a bunch share their language and class too, and a `path:` term gives a set of positions.
If the index leaves up to 1,000 oversized files for it, those are matched. If it leaves more, each readable bunch is matched whole, and the set is kept for every later query with that term.

| With 300,000 files such as `data/1.sql` | First search | Later ones |
|---|---|---|
| `-path:vendor` | 1.2 ms | 0.9 ms |
| `lang:sql` | 0.4 ms | 0.4 ms |
| `path:data/` | 31 ms | 1.2 ms |

**Tests.** `TestReadableOversizedFilesAddLittleWorkToASearch`, `TestOversizedFilesAddLittleWorkToASearchThatExcludesAPath`, `TestOversizedFilesAddLittleWorkToASearchByLanguageOrClass`, `TestOversizedPathsAreMatchedOnceForAllQueriesWithATerm`.
`TestOversizedFilesCountTheSameByRepositoryAsOneByOne` compares with the model.

**Cost.** Up to eight bytes or so for each such file, and 16 MiB a process for the kept sets. The first search with a term that may match those very paths still matches each, as an exact count must.
