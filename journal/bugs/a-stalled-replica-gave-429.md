# A stalled replica got a search 429 from an idle cluster

**How it showed.** A process with no twin was paused during a costly search. The caller was told that the cluster is overloaded, and the other shards' hits were dropped. The review of 688d9fc found it.

**Cause.** Any silence in a long step was taken for a wait behind other work.

**Fix.** A process that ignores pings is [missing](../missing-or-late.md). One that is late gives 429 only while shards report such waits.

**Test.** `TestWhatAPageSaysOfShardsThatDoNotAnswer`, "one is paused in a long round".

**Cost.** None seen.

It was timed against 688d9fc with other fixes, in [the row for 319d667](../cost-of-the-fixes.md).
