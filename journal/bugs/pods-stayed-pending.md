# A pod stayed pending while a zone was down, or after pods were removed

**Found by** a model that tested Spur's assumptions about Kubernetes.

**How it showed.** A replaced shard pod got no node until a lost zone returned. After `shard.pods` was lowered, the next rollout hung.

**Cause.** The chart allowed a difference of one pod between zones. A pod's volume binds it to its zone, whatever the others have.

**Fix.** Each zone has a limit of its own, a third of the pods, which is what `maxSkew` means with fewer zones than `minDomains`. An upgrade never lowers it.

A rule that only prefers even zones was tried first. It passed both scripts, but in the chart's test all six shard pods landed in one zone, probably since its volumes were ready first.

**Tests.** `TestNoRuleOfTheChartDependsOnHowManyPodsAnotherZoneHas`, and the end of `TestTheChartServesThroughARolloutAndAnEviction`.

**Cost.** Adding pods raises the limit, and so restarts the others. `helm template` can't see the old limit.
