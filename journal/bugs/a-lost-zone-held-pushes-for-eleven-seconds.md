# A lost zone of the store held pushes for 11 seconds, or failed them

**Found by** a model, in the first run of `BenchmarkEndpoints`. On the wide cluster, pushes had taken 7 to 15 s while a zone was cut off.

**How it showed.** With 5 of 15 endpoints silent, the slowest 1% of pushes took 12 s, and 7 of 5,000 failed after 20 s.

**Cause.** A request had at most two attempts under way, on hosts in an order that was chosen when it began. One host at a time was assumed to fail.
When a zone falls silent, about one request in ten gives both attempts to it, until the hosts are known. It waited 11 s for one to be given up, and then might choose the same zone again.

**Fix.** Each hedge goes to the healthiest host that is left at that moment. A request that waits only for silent hosts may have more than two attempts. It pays for them from the budget of hedges, which keeps 20 for such requests.

The first fix asked for a quick host to go to. But Garage's other hosts are slow while a zone is lost, and then looked silent for a part of each request. So a host that has been silent for 1.5 s now counts as down, and ranks behind those.
Without the reserve, 1 of 1,500 simulated losses still had a write wait 10 s, since the writes that were only late took every hedge.

**Tests.** `TestARequestGetsPastAZoneOfSilentHostsWithoutGivingAnyUp` and `TestNoWriteWaitsOutALostZoneThoughTheOtherHostsAreSlow`.

**Cost.** A process may make 20 more hedges in one burst. Their rate is still a tenth of its requests, and one a second.
