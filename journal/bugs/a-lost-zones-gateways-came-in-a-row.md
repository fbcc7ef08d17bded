# A lost zone's gateways could still come in a row

**Found by** a model that recorded clients' requests through faults.

**How it showed.** Three zones had 18 gateways, with two runs of addresses in each. In 6 of 9 losses of a zone, answers lacked shards that had a healthy replica, for up to 3 seconds.

**Cause.** [The earlier fix](a-lost-zone-starved-the-others.md) guesses zones from the order of addresses. Here it put six lost gateways in a row, and a shard process waited 0.8 s for each. After 3 s the leader took it for down.

**Fix.** When a feeder fails, the process pings the next 12 at once, and passes over those that are silent. So they cost one wait between them. If all 12 are silent it blames none, since it may have stalled itself.
Another order of addresses would only move the bad layouts, and gateways aren't told their zone.

**Tests.** `TestManySilentFeedersInARowCostNoMoreThanTwo` failed before, with 2.49 s for three. The finder's script had 44 answers that lacked a shard just before the fix, and none in each of three runs after it.

**Cost.** Up to 12 pings for each failure of a feeder, one round at a time, and a connection to each of those gateways. Thirteen lost gateways in a row still cost more waits.
