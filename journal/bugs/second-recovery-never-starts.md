# A second recovery left a catalog that never started

**How it showed.** A recovered cluster couldn't write to its store, was stopped, and was recovered again. Each `spur recover` exited with 0, and the catalog then named `spur recover`. Found by the review of 688d9fc.

**Cause.** The archive still ended with the first seed, so that passed for unused, and was used again with an empty etcd. The catalog's disk was of that seed's generation and past it.

**Fix.** A disk of a seed's generation shows that a cluster has started from it. The recovery goes on from that disk, into a new generation.

**Test.** `TestAClusterIsRecoveredAgainBeforeItHasReachedItsStore`.

**Cost.** The second recovery asks for `--accept-loss`.
