# Other refs were taken for a branch

**Found by** the review of 688d9fc.

**How it showed.** With an unborn `HEAD`, `spur push` indexed a tag named `HEAD`. `spur sync` counted `refs/original/refs/heads/x` as a second branch, and failed.

**Cause.** `rev-parse` tries tags too, and the patterns of `ls-remote` match the end of a name.

**Fix.** `HEAD` is read by its exact name, and only names under `refs/heads/` count.

**Tests.** `TestOnlyABranchStandsInForAnUnbornHEAD`.

**Cost.** None.
