# A recovery counted an old note, or waited for no host

**Found by** a model that read the journal and the stated limits.

**How it showed.** A host gathered, and that recovery was dropped. The cluster then confirmed a revocation while its store took no writes. The next recovery didn't wait for that host, and lost it. A run in an empty folder waited for nobody.

**Cause.** A note counted until the archive grew. And a run knew only the hosts that its settings or the notes named.

**Fix.** A catalog that starts deletes the notes that would count, if the log has all that their disks do. If it can't, writes wait until the archive has grown, as after a recovery. A run with no disk and no list of hosts refuses a log that was last written at an address other than loopback, and names that host.

**Tests.** `TestANoteOfADroppedRecoveryCountsForNoHostThoughTheArchiveStandsStill`, `TestWritesWaitForTheArchiveWhileANoteCannotBeWithdrawn` and `TestARecoveryThatKnowsOfNoHostNamesTheLastLeaders`.

**Cost.** After a dropped recovery, a store that neither deletes nor takes writes holds all writes up.
