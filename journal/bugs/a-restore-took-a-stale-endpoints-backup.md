# A restore took a stale endpoint's older backup

**Found by** a model that tested backups, with mock endpoints.

**How it showed.** One of three `--from-s3-endpoints` served an older copy of the backup. `spur recover --from` exited with 0 and lacked a repository, at the fourth try in one run and the first in another.

**Cause.** A listing asked any one endpoint. Only writes compare the endpoints, and a restore writes nothing to its backup.

**Fix.** None yet.

**Test.** `TestARestoreTakesTheNewestBackupThoughAnEndpointServesAnOldOne`.
