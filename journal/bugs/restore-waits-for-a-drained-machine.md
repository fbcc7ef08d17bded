# A restored cluster with a drained machine never placed a shard

**How it showed.** A model that tested the operator's tools found it. All processes were up, and no shard served.

**Cause.** The first placement waited for `--min-nodes` processes that weren't drained, and a restore keeps drains.

**Fix.** Drained processes count towards that number.

**Test.** `TestAFirstPlacementWaitsForNoDrainedProcess`.

**Cost.** None.
