# A list of repositories carried every reader

**Found by** a tester of the core.

**How it showed.** With 1,000 public repositories of 5,000 readers each, one `GET readable` with no token took 3 s and 0.7 GB, and eight took 4 to 6 GB.

**Cause.** The catalog decoded and sent whole rows. The gateway dropped the readers only afterwards.

**Fix.** Reads that show no readers skip that field before they decode a row. The admin's pages end at 4 MiB.

**Tests.** `TestAPageOfRepositoriesIsSmallHoweverManyReadersTheyHave`.

**Cost.** One more pass over each row that a search names.

It was timed against 688d9fc with other fixes, in [the row for d2a30ab](../cost-of-the-fixes.md).
