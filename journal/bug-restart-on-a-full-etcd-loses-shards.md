# Raising a full etcd's quota made shards missing

**How it showed.** A tester of the operator's tools filled etcd, reserve and all, and then restarted three hosts one at a time with a higher quota, as the manual says. The first host's shard process never served again, so the next stop made shards missing. The status said that no shard was serving.

**Cause.** A shard process learns of the gateways from the leader, and a leader whose log stands still refuses reports, since it may have been deposed. With a full etcd the log never moves, and no catalog can take the lead.

**Fix.** A catalog whose entry etcd has just refused for lack of room knows that nobody else leads either. So it takes reports, names the gateways and gives the status, until the log grows again. One that no gateway calls sends a shard process on to the next.

**Tests.** `TestProcessesThatRestartWhileEtcdIsFullServeAgain` and `TestWhileEtcdIsFullAShardProcessFindsTheGateways…`.

**Cost.** None while etcd has room. While it is full, gateways may report to different catalogs. The status then counts too few shards, and a new gateway takes up to 2 minutes to be ready.

**Still open.** A catalog that stands in does none of a leader's upkeep. So the status lacks the backup, as a tester of this fix saw, and by reading an export's pin may be lost. No fix was tried. `TestWhileEtcdIsFullTheStatusHasTheLastBackup` is marked as a known bug; the count of shards and the export have no test.
