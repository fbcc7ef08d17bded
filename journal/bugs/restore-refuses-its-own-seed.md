# A restore that was killed at its end couldn't go on

**How it showed.** A model that tested backups and recovery found it. The same command then asked for an empty store.

**Cause.** Any seed made the target count as a cluster.

**Fix.** A seed beside a restore's marks, with no entry after it, is that restore's own. It is removed before a later state is stored.

**Test.** `TestARestoreThatIsCutShortAfterItsSeedGoesOnUntilAClusterHasRun`.

**Cost.** None.
