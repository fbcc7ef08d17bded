# A recovery with no loss showed a replaced commit again

**How it showed.** Found by the review of 688d9fc. A cluster was stopped cleanly with a push pending, and started while the store took no objects. It published the push. After a recovery from that store, the older commit was the indexed one again.

**Cause.** A closed log takes no commands, but its leader still publishes. A recovery published pending pushes only if writes might be lost.

**Fix.** It always publishes them.

**Test.** `TestARecoveryWithNoLossShowsNoReplacedCommit`.

**Cost.** After any recovery, a shard is missing until it has indexed the pushes that were pending.
