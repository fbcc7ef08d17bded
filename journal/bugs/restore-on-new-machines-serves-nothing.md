# A backup that was restored onto several new machines served nothing

**How it showed.** A model that tested backups and recovery found it. Every shard stayed placed on the lost machines.

**Cause.** Only the run with `--from` asked for a new placement, and the next machine's run replaced its seed.

**Fix.** A recovery places anew whenever the store's history ends in a backup's mark. One from a surviving store still keeps its placement, since the shards' disks may have last copies.

**Test.** `TestABackupIsRestoredOntoNewMachinesAsTheManualSays`.

**Cost.** None.
