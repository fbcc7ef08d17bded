# A split waited for room although a large machine had been added

**How it showed.** A model that tested growing a cluster saw it once, and the simulator repeated it.

**Cause.** Only balancing moved replicas, and it evens the load whatever the free space.

**Fix.** A split that lacks room moves its shard, or else others, off the full process, one at a time.

**Test.** `TestOneLargeMachineEndsASplitsWaitForRoom`.

**Cost.** Balancing may move those replicas back afterwards. Each replica needs room on a machine of its own, so one new machine is not always enough.
