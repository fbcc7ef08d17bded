# A third replica flooded the store

**How it showed.** On 165 machines, `spur resize --replicas 3` completed no shard in two minutes, and 21% of the peak's searches were given up. With a zone cut off as well, 605 of 2,016 shards served 100 s after its return. [A run on real machines](../where-the-time-goes.md#a-third-replica-flooded-the-store) found it.

**Cause.** Every new replica was filled from the store, and most had no checkpoint, so they replayed the import. Each gateway kept 16 such reads under way, however slow that made the store, and the reads of serving replicas waited in the same line.

**Fix.** A new replica copies its twin, and a half is cut out of the parent beside it. Replays that remain keep only as many reads under way as the store takes without a queue. [The decision](../filling-replicas.md) has the figures. [On 459 machines](../a-thousand-machines.md#a-third-replica), it then took 19 s.

**Tests.** `test/repair/copies_test.go`, in which the store is down, and `feeder/window_test.go`.

**Cost.** A twin spends some of its core, disk and network on the copy. A copied replica that uploads its shard's checkpoints may have to upload all of it once.
