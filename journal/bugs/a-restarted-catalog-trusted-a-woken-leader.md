# A restarted catalog trusted a leader that had slept through a recovery

**Found by** a model that tested [the look after a pause](a-paused-host-missed-a-recovery.md).

**How it showed.** Three catalogs and their etcd were paused through a recovery. The store took 1.5 s a request, and catalogs that ended were restarted at once. An ended token found private code for up to a second, in 4 of 8 runs.

**Cause.** A catalog that starts took any new entry for proof that its writer had checked the store. But a leader that wakes goes on appending during its look.

**Fix.** A start waits up to 3 s for its own comparison with the store, as a catalog that wakes does, and only then goes by others' entries. A store that is slower still is [the case that stays](a-paused-host-missed-a-recovery.md).
The first version read no log meanwhile. Its wait then counted as a silence and brought a second, so a start took 6 s while the store was down.
A leader could instead append nothing during its look. That wasn't built, since it would invite an election after each stall of etcd.

**Test.** `TestACatalogThatStartsDoesNotTrustALeaderThatMissedARecovery`, `TestACatalogThatJoinsWaitsForASlowStoreOnlyOnce`.

**Cost.** A catalog that joins a running cluster waits for two listings of the archive, and for 3 s at most.
