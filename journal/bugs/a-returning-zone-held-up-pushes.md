# A returning zone's reads held pushes up

**How it showed.** [On 498 machines](../a-thousand-machines.md#the-second-run), the median push waited 1.7 s for the store in the 11 s after a zone's return, and the slowest 1% took 7.2 s.

**Cause.** That run didn't count the reads, so this is from reading and from tests. Only a replica that had just been opened read through [the window that yields](../filling-replicas.md). One that had been cut off read as a serving one does, and each of the zone's gateways kept 16 reads under way.
A feeder also sent its followers up to 512 old entries in one tick, and began to read all of their bundles at once. It asks the gateway that wrote a bundle first, but had no link to that yet. So all of those reads joined the line for the store.

**Fix.** A read yields if its push has been published, since nobody waits for it. A tick leaves such pushes' slices out. Each process asks for 32 at a time, so the later ones find the writer's link back. `spur_feeder_reads_total` counts reads by their source.

A tick of 500 old entries began 500 reads, and now begins one. In miniature, two real processes missed 60 MB that no gateway held, with a store of 8 MB/s. These are three runs of each, side by side on a busy host:

    go test -tags stress ./test/repair -run - -bench Filling/zone-returns -benchtime 1x

| | Before | After |
|---|---|---|
| A push's acknowledgement: p50, ms | 537, 506, 571 | 384, 406, 345 |
| p99 | 930, 1,461, 1,751 | 701, **1,801,** 868 |
| Time to catch up, s | 11, 23, 26 | 19, 24, 22 |
| From the store, MB | 81, 121, 142 | 145, 126, 63 |

So the reads yield, and are no fewer once the writers have forgotten the bundles. A second gateway read them too in some runs, which doubles the bytes. The window still allows a queue of 200 ms.

**Not built.** A writer keeps 96 MiB of bundles, which by calculation is about 38 s of the peak. More would spare the store a longer cut, at the cost of that memory on every gateway. The other zones' feeders also have the slices, but for other ranges of shards.

**Tests.** `TestATickOfOldEntriesHasOnlyTheSlicesOfPushesThatStillWait` and `TestOnlyTheReadsOfPushesThatWerePublishedWithoutAReplicaYield`.

**Cost.** A replica that has fallen behind makes a call for each slice that it missed. If the store has a queue, it catches up after the pushes.
