# A survivor that stalled was missing, as a zone went or returned

**Found by** a model that ran a cut of one zone [on 498 machines](../a-thousand-machines.md#the-third-run).

**How it showed.** Seven answers lacked shards in the first 6 s, and said so, though each shard had a live replica. That run's logs are gone. This is one of [three ways](../judging-a-peer.md) that we found by reading, and showed on a virtual clock.

**Cause.** A process was missing once it had ignored one gateway's ping for half a second, and the others' for 200 ms. When a zone goes, its twins get twice their calls, and by ways that have long been idle. One that then stalls does so for all gateways.

**Fix.** While 16 processes are lost, or as many as the smallest zone has, and for 15 s afterwards, silence makes a process missing only once the catalog calls it down, or after 10 s. Until then its shards are late.

**Tests.** `TestASurvivorThatStallsAsAZoneGoesOrReturnsIsLateAndNotMissing`, `TestInANarrowClusterTheLossOfOneZonesWorthIsAnUpheaval` and `TestRandomEventsNeverMakeAPeerMissingWithoutProof`.

**Cost.** A search that such a stall outlasts is still no whole answer: it says `budget`, or gets 503. If the survivor really is paused, that goes on for about 3 s before answers say `shards_missing`. One that is killed is missing at once, as before.
