# One cut link between zones leaves a healthy replica behind

**Found by** a model that recorded clients' requests through faults.

**How it shows.** Only the link between the leader's zone and one other was cut. In 3 of 10 such faults, one or two shards were missing for under a second.

**Cause, by reading.** The gateway beyond the cut still passes the log on, so its processes stay until it has failed to forward their reports for 2 s. By then a silent replica's [1.9 s of grace](a-walled-zone-left-healthy-replicas-behind.md) are over.
If its next feeder is in the leader's zone, it has no log for 0.8 s, and the visible epoch passes it. If its twin is in that zone too, its own zone's gateway has no replica to ask.

**It is open.** It was traced just before the release, and no fix was tried. A grace of over 3 s should cover it, but would hold pushes back for as long whenever a process dies. Reports could instead be relayed through another catalog, as writes are.

**Test.** `TestACutBetweenTheLeadersZoneAndOneOtherLosesNoShard`, which is marked as expected to fail. It puts the feeders in that order.
