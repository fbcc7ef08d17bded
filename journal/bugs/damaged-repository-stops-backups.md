# One damaged repository stopped every backup

**How it showed.** The store lost a push's bundle and its tree while the shards were down. The repository was rightly damaged, but no backup succeeded until it was pushed or deleted. Found by the review of 688d9fc.

**Cause.** A backup needed the tree, which the catalog can't rebuild for a damaged repository.

**Fix.** A backup still copies such a tree if it is there, and forgives only its loss. Its output names the damaged repositories.

**Test.** `TestARepositoryThatHasLostItsTreeTooStopsNoBackup`.

**Cost.** None.
