# During an upgrade, `symbol:` lacked files and was called complete

**How it showed.** After an upgrade from 8a4a678, `symbol:app` found no Python global until the text had been indexed again, and the answer wasn't partial. The review of 688d9fc found it.

**Cause.** A replica kept out of `symbol:` searches only while it had segments with no definitions at all. With those of version 2, which has fewer, it answered.

**Fix.** A replica with any segment of an earlier version doesn't answer a query with `symbol:`. Its twin may, and otherwise the shard is counted as missing.
Answering from the old definitions with a new reason for `partial` was the other way. But `NOT symbol:` would then return files that don't match, and twins would order pages differently.

**Test.** `checkThroughUpgrade` in package `shard` asks after each step of an upgrade from each version.

**Cost.** `symbol:` lacks a shard for as long as that is being indexed again.
