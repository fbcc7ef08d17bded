# A returning zone's reads held pushes up

**How it showed.** [On 498 machines](../a-thousand-machines.md#the-second-run), the median push waited 1.7 s for the store in the 11 s after a zone's return, and the slowest 1% took 7.2 s.

**Cause.** That run didn't count the reads, so this is from reading and from tests. Only a replica that had just been opened read through [the window that yields](../filling-replicas.md). One that had been cut off read as a serving one does, and each of the zone's gateways kept 16 reads under way.
A feeder also sent its followers up to 512 old entries in one tick, and began to read all of their bundles at once. It asks the gateway that wrote a bundle first, but had no link to that yet. So all of those reads joined the line for the store.

**Fix.** A read yields if its push has been published, since nobody waits for it. A tick leaves such pushes' slices out. Each process asks for 32 at a time, so the later ones find the writer's link back. `spur_feeder_reads_total` counts reads by their source.

| | Before | After |
|---|---|---|
| Reads that one tick of 500 old entries begins | 500 | 1 |

**Tests.** `TestATickOfOldEntriesHasOnlyTheSlicesOfPushesThatStillWait` and `TestOnlyTheReadsOfPushesThatWerePublishedWithoutAReplicaYield`.

**Cost.** A replica that has fallen behind makes a call for each slice that it missed. If the store has a queue, it catches up after the pushes.
