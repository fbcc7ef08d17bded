# A stopped start forgot to drain the dropped processes

**How it showed.** Found by the review of 688d9fc. `spur up` with fewer `--nodes` was stopped before it was ready. At the next start, shards stayed missing.

**Cause.** It drained the difference from the saved number, which it had already overwritten.

**Fix.** Each start drains every shard process that the cluster knows and the run lacks. For a higher number, `up.json` keeps the lower one until the returning processes have stopped draining, so that a drain by the admin isn't undone at every start.

**Test.** `TestAStoppedStartForgetsNoChangeOfNodes`.

**Cost.** One request for the status at each start.
