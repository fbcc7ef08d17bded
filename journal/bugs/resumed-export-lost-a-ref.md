# A resumed export of a deleted branch called itself complete

**Found by** a model that checked a record of requests.

**How it showed.** A branch was deleted, or its reader removed, between two requests of an export with `ref:`. The export ended with 1 of 3,000 files, and wasn't partial.

**Cause.** A query was sent only to the shards of what its caller can read now, so no shard could report the loss. The catalog reported it, but only for the repositories of `repo:`, and of an `org:` with up to 32.

**Fix.** We first had the catalog look at refs too, and the same model showed the bug with a larger owner. Now a resumed export asks the shards of its first request, and the catalog's report is gone. It says `access_lost`, and no longer hints that the name is wrong.

**Tests.** `TestOrderAfterARemoval` and `TestAResumedExportOfALargeOwnerTellsOfItsLoss`.

**Cost.** A resumed export's names are looked up twice.

**Open.** A search's walk passes a repository's files while its reader has lost it, and says nothing once the right returns. Each page is right for the rights of its time.
A reason on the page that lacks them would tell of an unreadable repository, and a 410 would end a cursor early. Left to try: a reason from the page at which the right is back, which needs the earlier page's epoch in the cursor.
