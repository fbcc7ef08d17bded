# A full etcd stayed full

**Found by** the review of 688d9fc.

**How it showed.** The store took no writes until etcd reached its quota. A minute after the store was back, every write still got 503, so a repository couldn't be made private.

**Cause.** The log is trimmed after a checkpoint is committed, and that commit is a write.

**Fix.** The leader asks etcd for its size each second, and keeps half of the quota for checkpoints, removals and small changes. While it is that full, checkpoints don't wait for their turn. Emptying an etcd that has raised its alarm would need an anchor that isn't in the log.

The first fix kept an eighth. A tester of it filled and trimmed quotas of 32 to 128 MiB again and again, and etcd's file then passed the quota by itself, once by 36 MiB. Smaller batches of compaction alone didn't end that.

**Tests.** `TestANearlyFullEtcdTakesRemovalsAndEmptiesItself`.

**Cost.** Ordinary writes stop at 4 GiB and not at 8. An etcd before 3.6 doesn't tell its quota, and fills as before.
