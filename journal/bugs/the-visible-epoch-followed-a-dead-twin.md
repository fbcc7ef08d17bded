# The visible epoch followed a dead twin

**How it showed.** While pushes landed, about one loss of a zone in five made shards missing for a second. A model that checked a record of requests under faults found it.

**Cause.** The lost zone had the shard's other replica, and the survivor's feeder. The dead replica's last report was one entry ahead. Half a second later the leader made that entry visible, and the survivor declined searches until it had found another feeder.

**Fix.** The visible epoch passes a replica only if its twin was heard a whole grace after the entry was written. A replica that a new leader hasn't heard yet counts as serving. Preferring feeders of the same zone wasn't tried, since gateways have no zone.

**Test.** `TestAReplicaIsLeftBehindOnlyForATwinThatIsStillHeard`, `TestANewLeaderLeavesNoUnheardReplicaBehindAtOnce`. With one, two and six gateways a zone, fifty pauses of a zone each left no shard missing while pushes landed. The finder's script had also passed once just before this fix, with only [the feeders' new order](a-lost-zone-starved-the-others.md).

**Cost.** For the 3 s until a silent process is down, changes take 0.5 to 0.8 s longer to be visible. That lasted 1 s before.
