# The size of private code changed a stranger's answer

**How it showed.** With `--cache-mib 32`, a stranger's search with `timeout_ms` 1 went from complete to `budget`, and a count from exact to estimated, once 50 MB of private code had been pushed. The review of 688d9fc found it.

**Cause.** Reading a file was charged as a read from disk in a process whose files had outgrown its cache, and private files counted.

**Fix.** That is charged where the text in the caller's [sight](../sights.md) of a shard outgrows the shard's part of the most that the cache could ever hold.
Always charging would have made a small file in memory cost ten times what it takes.

**Test.** `TestReadsFromDiskAreChargedByWhatTheCallerCanRead`.

**Cost.** Where only all callers' code together outgrows the memory, or several processes share it with no limit set, reads aren't charged, so a costly query is refused later.

It was timed against 688d9fc with other fixes, in [the row for 319d667](../cost-of-the-fixes.md).
