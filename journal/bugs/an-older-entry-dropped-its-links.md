# An entry of 8a4a678 folded differently after the upgrade

**How it showed.** Found by the review of 688d9fc. A push took a repository over under 8a4a678, which kept `web_url`. A catalog that folded that entry again dropped it, and so differed from one that had kept its disk.

**Cause.** The new rule was gated by format 2, and came with format 3.

**Fix.** It is gated by format 3. A catalog of 688d9fc that has already folded such an entry keeps its empty link until the link is set again.

**Test.** `TestATakeOverInFormat2KeepsItsLinks`.

**Cost.** None.
