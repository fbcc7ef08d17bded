# A backup took an empty listing for proof that its store was current

**Found by** a model that tested backups, with mock endpoints.

**How it showed.** One of three endpoints served an empty bucket, so the archive stood still. A repository was made private. 7 of 40 later backups exited with 0, and one that was restored had it public.

**Cause.** A backup waits for three objects that are newer than its first listing. If the wrong endpoint gave that listing, all objects were.

**Fix.** The count begins at the first listing that has grown. Then 0 of 80 such backups succeeded, and 40 of 40 with that endpoint only down.
A listing still comes from any one endpoint. So two wrong endpoints with different old copies could fool it, and `spur recover --from` may see an older state, whose time it prints. A tester [showed the second](a-restore-took-a-stale-endpoints-backup.md).

**Test.** `TestAnEmptyListingDoesNotPassForAnArchiveThatGrows`.

**Cost.** A backup of a running cluster takes a second longer.
