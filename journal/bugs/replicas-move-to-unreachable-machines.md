# Replicas moved to machines that no gateway could call

**How it showed.** A model that tested growing a cluster found it. With two new machines behind a firewall, 3 of 24 shards went missing, and the status said that all served.

**Cause.** A shard process calls out for the log, the store and its reports, so it looked well.

**Fix.** The gateway that passes a process's reports on also calls it each second, and marks the reports if that fails. Such a process takes no replica, replaces none, and doesn't count as serving.
Dropping its reports would be simpler, but one cut link would then make a process count as down.

**Test.** `TestNoReplicaIsDroppedForOneThatGatewaysCannotCall`.

**Cost.** One empty call a second for each process. One gateway turned out to be [a poor judge](one-gateway-judges-reach.md).
