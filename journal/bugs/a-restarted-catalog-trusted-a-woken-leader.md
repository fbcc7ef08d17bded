# A restarted catalog trusted a leader that had slept through a recovery

**Found by** a model that tested [the look after a pause](a-paused-host-missed-a-recovery.md).

**How it showed.** Three catalogs and their etcd were paused through a recovery. The store took 1.5 s a request, and catalogs that ended were restarted at once. An ended token found private code for up to a second, in 4 of 8 runs.

**Cause.** A catalog that starts took any new entry for proof that its writer had checked the store. But a leader that wakes goes on appending during its look.

**Fix.** None yet.

**Test.** `TestACatalogThatStartsDoesNotTrustALeaderThatMissedARecovery`.
