# Failing mirrors slowed every search, and the log

**Found by** a model that tested the catalog at size.

**How it showed.** With 300 syncs that each listed 500 failures, an anonymous search of one healthy repository took 45 ms of the catalog. At half of the peak, a fifth of searches got 429.

**Cause.** Each search judged every failure of every sync, whatever its scope and its caller, under a lock that entries need. The status did the same under the leader's lock.

**Fix.** A report's failures are grouped by owner and reader list when it arrives, in the order in which they become stale. A search passes over a sync that its caller or its query rules out, and a search of named repositories looks at no other sync. The status sums the syncs outside the leader's lock.

One index of all stale repositories would spare a step for each sync. It would have to move with the clock, and wasn't built, since there are at most 10,000 syncs.

**Test.** `TestNoRequestOrEntryTakesMoreWorkInACatalogTenTimesAsLarge`.

**Cost.** A report takes a few bitmaps more. A search without `repo:` still takes a step for each sync while any is stale.
