# New shard processes stayed empty

**Found by** a model that tested growing. With as many replicas as machines, a higher `--shard-processes` left the old process with all shards and half the cores.

**Cause.** No process could take a replica that its machine had already, even from the process that was giving it up.

**Fix.** A replica may move within its machine. As in any move, the old one goes once the new one serves. The status doesn't count those two as cover for each other.

Such moves come only when no other evens the load. As part of ordinary balancing, they left a machine that joined with 19 and 21 replicas in place of 20.

**Test.** `TestNewProcessesGetShardsThoughEveryMachineHasThemAll`.

**Cost.** The new process restores the replica from the store, though its files are on the same disk.
