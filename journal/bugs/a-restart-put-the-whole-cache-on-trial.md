# A restart put the whole cache on trial

**How it showed.** A full shard read 35 KB a query in steady use, and over 70 KB after a restart, although it had read all its cached pages back. We found it by replaying a trace against a simulated cache, which needed far fewer reads than the process did.

**Cause.** Warming put each page in the cache's trial queue. Most pages are wanted once in some minutes, so they were evicted before their next use. The long lists, which warming reads first, went first.
Every earlier figure of a restarted process includes this.

**Fix.** The note lists only the pages of the main queue, unless the cache has had room for more. Warming puts them back in that queue, which leaves the trial queue its room.
Over 20,000 queries after a restart, that gives 3.6 reads and 39 KB each. Putting all cached pages in the main queue gave 4.2 and 63.

**Test.** `TestPagesInUseOutlastARestartAndAScanAfterIt`.

**Cost.** Writing the note takes the cache's lock for each page. A restart reads an eighth fewer pages.
