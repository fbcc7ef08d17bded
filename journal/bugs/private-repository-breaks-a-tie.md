# A private repository decided which owner a count listed

**How it showed.** A count by `org`, whose `limit` cut a tie, listed whichever owner had first had any repository, private ones included. The review of 688d9fc found it.

**Cause.** Ties went by the owners' ids.

**Fix.** They go by each owner's oldest repository that matches, which the caller can read. Going by name would take a lookup for each of up to millions of tied groups.

**Test.** `TestTiedOwnersGoByTheirFirstMatchingRepositoryAndNotByTheirIds`.

**Cost.** None.
