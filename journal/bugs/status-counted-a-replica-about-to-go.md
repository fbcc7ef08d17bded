# The status counted a replica that was about to be dropped

**Found by** a tester of the promises.

**How it showed.** With two machines left, one was drained, the status was asked at once, and it allowed the other to stop. The leader then dropped the drained machine's replicas, on reports that were under a second old, and every shard was missing. With one replica the same happened at the end of a move. 688d9fc has it too.

**Cause.** The status took every serving replica for cover.

**Fix.** A replica that is draining is no cover, and with `--replicas 1` each host that serves a shard is needed.

The first fix asked whether only one replica was wanted just then. The tester beat it with a third machine that counted as lost a moment after the status.

**Tests.** `TestAReplicaThatIsAboutToBeDroppedIsNoCover`, and the tester's scripts.

**Cost.** During a drain, the twins of the drained machine's replicas are called needed until the new ones serve.
