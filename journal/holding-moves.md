# Holding moves during a restart

A batch was safe when the status gave it, and [no longer when its hosts stopped](bugs/a-batch-stopped-both-replicas.md). An install may take minutes between the two.

A move adds a replica, and later drops one. Only the drop can leave a shard with no replica outside the batch, so that is what the leader holds. The hold is in the log, since the leader's own host is restarted too. It ends by the log's time, since the command may never return.

| Option | Outcome |
|---|---|
| Give batches of one host while replicas move | Kept for clusters that can hold nothing, and for scripts that only read the status. It misses a move that begins later |
| Begin no move | On paper: a drain is a repair, and must then be told from one |
| Drop no replica during the whole restart | Built, in 34897f6b. A model found that a hook which drains its own host could never pass, and that a mere `spur restart plan` stopped all drains for 30 minutes |
| **Drop none while a batch is chosen. Then name the batch, and drop any whose shard keeps a replica outside it** | Chosen |

The gateway still works the batches out, since they need its survey of the replicas and the catalogs' health. The command asks for the first hold, reads the status, and then names the batch.
