# A restore took a stale endpoint's older backup

**Found by** a model that tested backups, with mock endpoints.

**How it showed.** One of three `--from-s3-endpoints` served an older copy of the backup. `spur recover --from` exited with 0 and lacked a repository, at the fourth try in one run and the first in another.

**Cause.** A listing asked any one endpoint. Only writes compare the endpoints, and a restore writes nothing to its backup.

**Fix.** A restore asks every endpoint for each page of a listing, and merges the pages. So it sees the newest state, and its reads already go on to whichever endpoint has an object.
If only the stale endpoint answers, nothing shows it but the time that is printed, since a restore must work with hosts down.

**Test.** `TestARestoreTakesTheNewestBackupThoughAnEndpointServesAnOldOne`, `TestAListingOfEveryEndpointNamesEachObjectOnceThoughOneIsDown`.

**Cost.** One request for each page and endpoint. A page waits up to 5 s for a silent endpoint, until that counts as down. The stale state is offered as an earlier one, for `--from-epoch`.
