# A zone that returned waited half a minute for the store

**How it showed.** [On 459 machines](../a-thousand-machines.md), many of a zone's replicas served again only 33 s after a cut of 45 s had ended. They were idle meanwhile, the store's other zones were up to 90% busy, and searches were given up as if the zone were still lost.

**Causes.** Only the first was seen directly. We found the others by reading, and counted them in tests.

1. The zone's five gateways lost the leader a moment apart. Each process moved to one that still had it, and stayed there once none did. So one gateway had 135 of the 153 streams at the return, and three had none.
2. Processes then went home one by one, over 25 s. A feeder reads a bundle's slices for the run of shards that it feeds, and found them again only by that run's exact bounds. So each arrival or departure had the bundles read again.
3. The gateways that wrote the bundles no longer held many of them. A feeder's run was cut at every 256 shards, and each piece of a bundle of over 256 KiB took two requests.

**Fix.** A process that has found no fit feeder for longer than an election waits at its own. A cached run serves every shard in it. A bundle of up to 1 MiB is read in one request, for a run of any length.

| Requests for one bundle of 400 KB, with 31 processes on 400 shards | Before | After |
|---|---|---|
| All are there | 6 | 1 |
| They leave one by one | 66 | 1 |

[On the same shape again](../a-thousand-machines.md#the-second-run), the return took 14 s. It cost as many searches, and pushes waited longer.

**Tests.** `TestAProcessWaitsOutACutAtItsOwnFeeder`, `TestAFeederThatIsBehindAsksTheStoreOnceForEachBundle`, `TestAProcessThatComesOrGoesHasNoBundleReadAgainForTheOthers`.

**Cost.** A lone replica that replays the log now downloads all of a bundle of up to 1 MiB, in one request, where it took its own part of those over 256 KiB in two.
Steady traffic shows no change. In three pairs of runs of `width real` with 600 shards and 100 pushes a second, on four cores of a busy machine, the gateway used 0.34 cores before and 0.32 to 0.34 after. Pushes were searchable at p99 in 461, 410 and 398 ms before, and 463, 495 and 318 after.
