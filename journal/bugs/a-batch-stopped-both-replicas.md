# A batch of restarts stopped both replicas of a shard, or two members of etcd

**Found by** a model that tested upgrades and restarts.

**How it showed.** A replica moved between the status and the stop, and answers lacked its shard. With an existing etcd on the cluster's hosts, a batch had two of its three members.

**Cause.** The leader knew nothing of a restart. Batches counted only the members that are Spur's own processes.

**Fix.** A restart [tells the leader of its batch](../holding-moves.md), and the leader keeps a replica of each shard outside it. Where nothing holds the moves, as before `spur upgrade finish`, a batch has one host while replicas move. Members are counted by host.

**Tests.** `TestNoShardLosesAReplicaWhileARestartHoldsTheMoves`, `TestADrainGoesOnWhileEachShardKeepsAReplicaOutsideTheBatch`, `TestMovesAreHeldWhileAnyBatchIsOut`, `TestABatchHasOneHostWhileReplicasAreFreeToMove`, `TestABatchHasOneMemberOfAnExistingEtcd` and `TestAClusterThatCanHoldNoMovesGetsNoBatchThatIsInDoubt`.

**Cost.** A new command of the log, and a route. During the upgrade from 0.7.0, a move that begins after a batch was chosen is still held by nothing.
