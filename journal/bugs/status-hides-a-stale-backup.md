# The status said nothing of a stale backup

**How it showed.** Lag and damage showed in the metrics and in the status, but a backup that had grown stale only in a metric. A cluster without Prometheus never learned of it. A tester of the clients found it.

**Cause.** The leader read the backups' receipts only to set a gauge, and first 5 minutes into its term.

**Fix.** The status has `last_backup` and `backup_stale`, which `spur status` and `/status` show. A new leader reads the receipts at once.

**Test.** `TestTheStatusTellsOfAStaleBackup`.

**Cost.** One more listing of the archive at the start of each term.
