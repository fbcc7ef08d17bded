# A leader that couldn't checkpoint kept the lead

**How it showed.** The review of 688d9fc saw it by reading. One catalog that couldn't reach the store let etcd fill up, beside healthy followers, and its writes never reached the archive.

**Cause.** Only the leader archives and checkpoints, and nothing made it step down.

**Fix.** A leader whose archive is 5 seconds old, or whose checkpoints have failed for a whole `--checkpoint-every`, says so in its entries. A follower takes over once three probes of its own store have each passed within a second.
So an outage of the store for all moves nothing. A new leader has 30 seconds for its first listing, unless that fails. A catalog that has ailed while its own probes passed doesn't take over in this way for a minute, so that catalogs which all fail don't pass the lead round.
At first any that had ailed rested so. A tester of the cluster cut two leaders in turn from the store, and pushes then failed beside a catalog that was well again.
Having the leader fall silent would have been simpler, but every outage of the store would then stall revocations for one election after another.

**Tests.** `TestALeaderThatCannotCheckpointIsRelieved`, `TestPushesGoOnWhenOnlyTheLeaderIsCutOffFromTheStore`, `TestCatalogsThatAllAilDoNotPassTheLeadRound` and `TestTheLeadStaysPutWhileTheStoreIsDownForAll`.

**Cost.** One field of log format 4.
