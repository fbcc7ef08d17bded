# A resumed export of a deleted branch called itself complete

**Found by** a model that checked a record of requests.

**How it showed.** A branch was deleted, or its reader removed, between two requests of an export with `ref:`. The export ended with 1 of 3,000 files, and wasn't partial.

**Cause.** No shard is asked about what the caller can't read, so the catalog must report such a loss. It looked only at the repositories of `repo:` and `org:`.

**Fix.** It also looks at the selected refs. The export says `access_lost`, and no longer hints that the name is wrong.

**Test.** `TestOrderAfterARemoval`.

**Cost.** Two lookups for each selected ref, when an export is resumed.
