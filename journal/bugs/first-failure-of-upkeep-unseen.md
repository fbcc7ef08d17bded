# The alert on upkeep missed the first failure

**How it showed.** A model that tested the manual's caveats found it. Both counters were absent, and then 1.

**Cause.** A labelled counter exists only once it is used.

**Fix.** Each task has its counter from the start.

**Test.** `TestTheCountersOfUpkeepExistBeforeTheFirstFailure`.

**Cost.** 13 more series for each process.
