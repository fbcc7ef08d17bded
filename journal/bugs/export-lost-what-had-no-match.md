# An export said that it had lost what had no match

**Found by** a model that checked a record of requests. No release had the bug.

**How it showed.** A resumed export of `needle ref:dev` had every match, and said `access_lost`, since a stranger's branch had been deleted.

**Cause.** A shard counted each lost location that the index couldn't rule out.

**Fix.** It reads the file first.

**Test.** `TestAnExportLosesNothingWithAFileThatOnlyLooksLikeAMatch`.

**Cost.** An export reads the candidates that it has lost, as it would have without the loss.
