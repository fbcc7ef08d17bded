# The status counted a replica that was about to be dropped

**Found by** a tester of the promises.

**How it showed.** With two machines left, one was drained, the status was asked at once, and it allowed the other to stop. The leader then dropped the drained machine's replicas, on reports that were under a second old, and every shard was missing. With one replica the same happened at the end of a move. 688d9fc has it too.

**Cause.** The status took every serving replica for cover.

**Fix.** While only one replica is wanted, each host that serves a shard is needed.

**Tests.** `TestAReplicaThatIsAboutToBeDroppedIsNoCover`, and the tester's script.

**Cost.** A drained machine is called needed for the half second until its replicas are dropped.
