# A full etcd stayed full

**Found by** the review of 688d9fc.

**How it showed.** The store took no writes until etcd reached its quota. A minute after the store was back, every write still got 503, so a repository couldn't be made private.

**Cause.** The log is trimmed after a checkpoint is committed, and that commit is a write.

**Fix.** The leader asks etcd for its size each second, and keeps half of the quota for checkpoints, removals and small changes. While it is that full, checkpoints don't wait for their turn. Emptying an etcd that has raised its alarm would need an anchor that isn't in the log.

The first fix kept an eighth. A tester of it filled and trimmed quotas of 32 to 128 MiB again and again, and etcd's file then passed the quota by itself, once by 36 MiB. Smaller batches of compaction alone didn't end that.

At first the half came out of `--etcd-quota-mib`, so pushes stopped at 4 GiB where the manual had promised 8. A check of the promises found that. `spur etcd` now gives etcd twice the flag, so the reserve lies above what was promised.
With an etcd of one's own both can't hold: Spur doesn't set that quota, and a log that may fill all of it has no room for the checkpoint that would empty it. There the upgrade step is to double the quota.

**Tests.** `TestANearlyFullEtcdTakesRemovalsAndEmptiesItself` and `TestTheReserveLiesAboveTheQuotaThatWasAskedFor`.

**Cost.** A member may take 16 GiB of disk and not 8, and etcd advises at most 8. It gets there only after checkpoints have failed for hours. An etcd before 3.6 doesn't tell its quota, and fills as before.

At first the catalog logged `space exceeded` only once etcd's measured size had reached the reserve. A burst of large writes is refused some seconds before that, so each refusal now logs it too, once a minute.
