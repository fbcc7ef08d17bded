# Refs that weren't searched were listed as searched

**Found by** two models that checked records of requests.

**How it showed.** A count by ref gave 0 files for a fork that `-is:fork` had left out. An export's `refs` named a repository that had only just moved to the owner in `org:`, or that its reader had lost at the first request.

**Cause.** The list went by the present names and rights, and took `is:` terms to hold. Shards go by the snapshot's names and settings, and by the first page's rights too.

**Fix.** One test of what was searched serves counts and exports, and goes by what shards do. The catalog's second check of access now takes in the first page's rights.

**Tests.** `TestAnExportNamesOnlyTheRefsThatItSearched` and `TestACountByRefCallsNoExcludedForkClean`.

**Cost.** With `ref:HEAD` or `ref:*`, one more call to the catalog for each thousand repositories that are listed.
