# A leader that was cut off from a slow store kept the lead

**Found by** a tester of the last fixes. 688d9fc took the pushes, since they didn't need the leader's store.

**How it showed.** Each request to the store took 0.22 seconds, and only the leader was cut off from it. No other catalog took over, and every push got 503. At 0.15 seconds one did.

**Cause.** A follower takes over after three good probes. Each makes about five requests in a row, and had one second for them all.

**Fix.** A probe has 3 seconds, which is enough for a store in another region. The pause between probes is as it was, so relief on a quick store is no slower.

With the tester's script at 0.3 seconds, both leaders that were cut off gave way, and the pushes landed in 13 seconds. At 0.5 one of two did within 30 seconds, and each first push got 503.
No second tester ran this fix on a store that is slow for everyone.

**Still open.** On a store that takes about half a second or more, the same happens. A probe can't simply wait as long as a push does: on a store that takes seconds every leader falls behind with the archive,
so followers that passed would hand the lead round, and each new leader refuses pushes while it checks the store. A full fix must tell a leader that gets no answers from one that gets slow ones, which the log's entries don't say.

**Tests.** `TestALeaderThatIsCutOffFromAFarStoreIsRelieved`. `TestALeaderThatIsCutOffFromAStoreThatTakesSecondsIsRelieved` is expected to fail.

**Cost.** A follower whose store is three times as slow may now take over. Nothing on the path of a search or a push changed.
