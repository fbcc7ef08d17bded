# Raising a full etcd's quota made shards missing

**How it showed.** A tester of the operator's tools filled etcd, reserve and all, and then restarted three hosts one at a time with a higher quota, as the manual says. The first host's shard process never served again, so the next stop made shards missing. The status said that no shard was serving.

**Cause.** A shard process learns of the gateways from the leader, and a leader whose log stands still refuses reports, since it may have been deposed. With a full etcd the log never moves, and no catalog can take the lead.

**Fix.** A catalog whose entry etcd has just refused for lack of room knows that nobody else leads either. So it takes reports, names the gateways and gives the status, until the log grows again. One that no gateway calls sends a shard process on to the next.

**Tests.** `TestProcessesThatRestartWhileEtcdIsFullServeAgain` and `TestWhileEtcdIsFullAShardProcessFindsTheGateways…`.

**Cost.** None while etcd has room. [The status and exports](full-etcd-spoils-the-status-and-exports.md) needed more.
