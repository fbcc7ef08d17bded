# A drained machine took shards again

**Found by** a tester of the operator's tools.

**How it showed.** After `spur drain HOST --wait`, the host was restarted with more `--shard-processes`. The new process got 4 of 12 replicas.

**Cause.** The flag was kept by the name of each process.

**Fix.** A process takes the flag from any other of its machine, in entries of format 4.

**Tests.** `TestANewProcessOfADrainedMachineIsDrained`.

**Cost.** A walk of the map for each process that an entry records.

**Not a bug.** A tester of this fix stopped a drained machine for longer than `--rebuild-after`, and it came back undrained. Draining and stopping is how a machine is removed, so the cluster must forget it some time. The manual now says when.
