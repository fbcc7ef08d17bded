# Hundreds of machines of one core

**The design has still not run on 1,000 machines.** No more than 500 could be had, so the 2,016 shards ran on 459 of one core, with one process each. A search then makes about half the calls that it would on 1,000, each for twice the shards.
The peak had a p99 of 288 ms. A lost zone cost 3.8% of searches, and its return cost more. In [a second run](#the-second-run) the return was shorter but no cheaper, and a third replica carried the loss of a zone far better.

## The questions

[Every earlier run at the full width](where-the-time-goes.md) had eight processes on each of 126 machines. With one, a search waits for the slowest of more machines, and no process can borrow a neighbour's core. One machine can't show that.

1. What do the import and the peak take, beside a bare fan-out of empty calls on the same machines?
2. Is a shard missing, or a search given up, when a zone is lost or returns? db019314 and 7c0db0a2 change how a silence is judged, and hadn't run at this width.
3. What gives way first at 2,000 searches a second?

This is one run of bb5efe47, of 169 core-hours. All but the shards' machines were as before: 15 gateways, three catalogs, Garage on 15, three zones, default flags and the whole corpus of 29 million files.
The checker ran through the peak and the zone's loss and return, and found no broken promise. Packets pass through tunnels that use the machines' cores, and processors can differ twofold.

## Where the time went

| How long it took | Measured | The limit | How we counted the limit |
|---|---|---|---|
| A search at the peak, for 120 s: p50; p99, ms | **82; 288** | 22; 45 | The floor's round, and a round trip of 3 ms each to the client, the catalog and the owner |
| Its round | 59; 220 | 13; 36 | `spur-lab floor` on the idle machines. Each gateway called 15 pairs 80 times a second, and hedged after 5 ms. This is the slowest of one draw from each gateway |
| That floor with no hedges, as without a zone | | 16; 59 | |
| One gateway's empty call to each of the 14 others | | 9; 42 | The same, with no hedges. The limit above leaves this tail out |
| A push's acknowledgement, ms | 403; **1,057** | 159; 677 | One write to the store and one append, as they were measured |
| Good answers a second, of 2,000 offered for 30 s | **1,330** | 2,700 | The shard processes' measured CPU, on all of their cores |
| The import | 196 s | 88 s | The catalogs' and etcd's measured CPU, on all of their cores. The shards' would take 70 s, and the gateways' 60 |

| Phase | Half had finished | 90% | The last, or the slowest 1% | The same without a zone |
|---|---|---|---|---|
| A search begins, ms | 9 | 24 | 58 | 73 |
| A part's way to its owner and back | 6 | 17 | 42 | 47 |
| Its wait for a batch | 6 | 13 | 21 | 23 |
| One call, outside its handler; inside | 7; 0.2 | 15; 1.2 | 31; 8 | 74; 15 |
| All of a part's calls | 17 | 38 | 91 | 562 |
| A part | 32 | 60 | 120 | 583 |
| The round, which is the slowest part | 59 | 114 | 220 | 916 |
| A push is stored; is accepted | 235; 130 | 403; 228 | 712; 481 | 610; 286 |
| The import's loaders end, s | 172 | 179 | 179 | |
| Its shard machines end, s | 196 | 196 | 196 | |

These are shares of all of a role's cores. Computing is our processes' time, with their system calls.

| Machines | Computing | Other work, such as sending | On disk | Taken by other tenants: mean; most | Waiting |
|---|---|---|---|---|---|
| Shards at the peak | 22% | 6% | 0 | 7%; 46% | 63% |
| Gateways at the peak | 21% | 17% | 0 | 19%; 42% | 41% |
| Catalogs and etcd at the peak | 43% | 13% | 0 | 6%; 6% | 36% |
| The store at the peak | 16% | 15% | 2% | 7%; 24% | 56% |
| Shards without a zone | 31% | 6% | 0 | 7%; 46% | 55% |
| Shards at 2,000 a second | 49% | 8% | 0 | 6% | 36% |
| Gateways at 2,000 a second | 38% | 23% | 0 | 14% | 25% |
| Shards in the import | 36% | 6% | 0 | 5% | 53% |
| Gateways in the import | 31% | 20% | 0 | 10% | 39% |
| Catalogs and etcd in the import | 47% | 15% | 0 | 6% | 32% |

**At the peak, machines wait for each other.** The median call takes 7 ms, a part's slowest 17, and the slowest part 59. Five gateways stood aside as noisy on average. Two thirds of a shard process's CPU is the scan, an eighth is staging and upkeep, and a call takes 0.76 ms in all.

**The import has no tail.** Its mean push waited 658 ms for the store, 525 to be accepted and 114 to be resolved. The leader wrote nine entries a second. It spent 0.28 s of each second deciding what to publish, and the median entry took 24 ms to append and 46 to apply.

## Why the last were last

| Seconds from the cut | Search p50, ms | Given up | Lacking shards | A push's p99, s |
|---|---|---|---|---|
| The 120 before | 82 | None | None | 1.06 |
| 0 to 46, without a zone that didn't hold the leader | 244 | **3.8%** | None | 1.35 |
| 46 to 65, as it returns | 297 | **6.6%** | **31** | 1.66 |
| 65 to 130 | 108 | **3.4%,** all in the first 15 s | None | 1.06 |

The cut and the return took 3 and 5 s to reach every machine.

**Without a zone, a few slow machines had no twin.** In each burst of searches that were given up, up to five of the 306 survivors were full, while the mean one was 55% idle. They were mostly the same eight, which lost 30 to 60% of their core to other tenants.
With a twin, such a machine leaves its turns to that. We read this from the machines' counters, since the middle of the gateways' logs wasn't kept.

**At 2,000 a second the same slow machines set the limit.** The median shard machine was 64% busy, and the busiest 94%. 36% of searches were refused, after 167 ms at the median, and good answers took 516.

**The zone's return took 33 s,** and two thirds of the searches that were given up came after it began. Four of the ten returning processes that we sampled used 5% of their core for 25 s. [The bug's page](bugs/a-returning-zone-waited-for-the-store.md) has the causes.
The answers that lacked shards all began within 3 s of the return, and [have a page too](bugs/a-detour-was-given-up-for-its-own-silence.md).

## Wrong guesses

- We expected one core to be the harder shape. The peak's p99 was under half of the last run's on four cores, but other tenants also took under half as much of the shards' machines, and the run was shorter.
- We expected the returning processes to be short of CPU.

## What stands in the way

1. **A twinless machine with half a core** sets every search's wait. Only a cheaper scan or a third replica helps.
2. **The floor is half of the goal.** On idle machines, one round's p99 is 36 ms, and the way to the slowest owner adds up to 42. A search has both, and a round trip to the catalog before them.
3. A push waits 145 ms for one write to Garage, 90 for its group, and 130 to be accepted, of which the append is 14.
4. The import waits for the store and for the leader's one line of entries, with every role a third idle or more.

## The second run

Three changes have come since, and none has run at this width: four fixes for a zone's return, [a round for a cut-off](cheaper-calls.md) under overload, and new replicas that copy their twins. One machine has neither the slow twinless machines that start that round, nor hundreds of processes that return at once.

1. On the same 498 machines, does any promise break? The checker has never run over that round.
2. What are the import, the peak, a zone's loss and return, and 2,000 searches a second now? In simulation, that round made the first seconds without a zone worse.
3. If there is time: does `spur resize --replicas 3` fill under the peak, and what do three replicas give, with all zones and without one?

**No promise broke, and only the peak's pushes newly met their target.** This is one run of b3bbb138, of 226 core-hours, on new machines of the same shape. The checker ran three times: through the peak and the zone, at 2,000 a second, and through the resize and the second cut.
These machines were noisier, as the floor shows. So one run each can't say whether the code made the peak and the import slower.

| How long it took | bb5efe47 | b3bbb138 | Its limit, counted as above |
|---|---|---|---|
| The floor's round, hedged: p50; p99, ms | 13; 36 | 20; 63 | |
| A search at the peak | 82; 288 | **91; 357** | 29; 72 |
| Its round | 59; 220 | 64; 281 | 20; 63 |
| A push's acknowledgement | 403; 1,057 | 408; 958 | Not counted again |
| Good answers a second, of 2,000, here over all 30 s in both | 1,295 | **1,305** | 2,500 |
| The import, s | 196 | **244** | 93 |

| Phase | Half had finished | 90% | The last, or the slowest 1% | The same without a zone |
|---|---|---|---|---|
| A search begins, ms | 12 | 33 | 78 | 66 |
| A part's way to its owner and back | 4 | 12 | 40 | 30 |
| Its wait for a batch | 6 | 13 | 22 | 23 |
| One call, outside its handler; inside | 6; 0.3 | 13; 1.3 | 29; 10 | 68; 14 |
| All of a part's calls | 19 | 44 | 125 | 603 |
| The round | 64 | 139 | 281 | 959 |
| A push is stored; is accepted | 235; 133 | 426; 221 | 688; 377 | 580; 412 |
| The import's loaders end, s | 227 | 230 | 230 | |

| Machines | Computing | Other work, such as sending | On disk | Taken by other tenants: mean; most | Waiting |
|---|---|---|---|---|---|
| Shards at the peak | 24% | 7% | 0 | 8%; 51% | 61% |
| Gateways at the peak | 22% | 19% | 0 | 14%; 50% | 46% |
| Catalogs and etcd at the peak | 44% | 13% | 0 | 13%; 18% | 29% |
| The store at the peak | 21% | 17% | 3% | 11%; 47% | 49% |
| Shards without a zone | 30% | 7% | 0 | 7%; 53% | 55% |
| Shards at 2,000 a second | 52% | 10% | 0 | 7%; 46% | 31% |
| Gateways at 2,000 a second | 38% | 24% | 0 | 15%; 47% | 23% |
| Shards in the import | 29% | 6% | 0 | 6%; 35% | 58% |
| Catalogs and etcd in the import | 39% | 12% | 0 | 14%; 27% | 35% |

**The import waited for the leader.** A mean push waited 1,006 ms to be accepted, where it had waited 525, and 738 for the store. The catalogs used about as much CPU as before, but the busiest one's machine lost 27% of its cores to other tenants, where it had lost 10%.

**The round for a cut-off gained nothing that shows.** It did run: at 2,000 a second the mean sample stage took 70 ms, where it had taken 8. A call took 0.52 ms of CPU against 0.54, and 36% of searches were again given up.

| Seconds from the cut | Search p50, ms | Given up | Before | Lacking shards | A push's p99, s |
|---|---|---|---|---|---|
| The 120 before | 91 | None | None | None | 0.96 |
| The first 5 | 288 | 2.2% | 12% | 1 | 1.9 |
| 0 to 47, without a zone that didn't hold the leader | 279 | **4.5%** | 3.8% | 1 | 1.5 |
| 47 to 65, as it returns | 361 | **17%** | 6.6% | **54** | **7.2** |
| 65 to 121 | 117 | 0.05% | 3.4% | None | **2.1** |

**Without a zone, the last were again slow machines with no twin.** The four fullest lost 42 to 50% of their core to other tenants. The first seconds weren't worse, as they had been in simulation.

**The return took 14 s, where it had taken 33, but cost the same 4.2%** of the searches from then on. The zone's feeders stayed even, with 20 to 31 streams each.
Pushes did much worse. In the first 11 s the median one waited 1.6 to 1.8 s for the store. Our guess is that the replicas now all catch up at once, but we didn't count their reads.

**More answers lacked shards,** though each at most 47, where it had been 328. All but a few began within 3 s of the return, and the rest 12 s after it. The returning gateways counted most of them, and logged 786 dials that timed out in the return's first seconds.
This network can delay packets for seconds between machines that have been silent for half a minute, so some of that may be its doing.

### A third replica

| At the peak | Search p50; p99, ms | Given up | A push's p99, s |
|---|---|---|---|
| The 19 s in which all 2,016 new replicas copied their twins | 428; endless | **26%** | 2.3 |
| The minute after | 112; 404 | 0.10% | 1.9 |
| 26 s without a zone | 184; 878 | 0.21% | 1.8 |
| The 21 s from its return | 131; endless | 1.4% | 2.6 |
| The next 130 s | 95; 273 | None | 0.98 |

No answer lacked a shard. **Without a zone, three replicas gave up a twentieth as many searches as two,** with a p50 a third lower. The cut was shorter, though, so the returns don't compare. With all zones the gain is within the noise.

**The filling is too eager.** Three quarters of the shards filled within five seconds, and searches were refused for 13. The mean shard machine was 39% idle, but the fullest had nothing left.
The resize began 13 s after the overload had ended, and the three seconds of traffic before it gave up nothing. The filling [has since been made to yield](filling-replicas.md#yielding-to-searches).

## The third run

Since the second, calls are cheaper, [hints and ranges have changed](the-slowest-part.md), a returning gateway asks the others before it gives a process up, the leader is cheaper, and new replicas fill at a pace. None of that has run at this width.

1. Does any promise break?
2. What are the import, the peak, a zone's loss and return, 2,000 searches a second and a resize to three replicas now?
3. What do the gateways' changes gain, beside c81d0b10's gateways on the same machines?

**The checker found no broken promise through the peak, the zone and 2,000 a second. Every goal of a search's speed was missed again, most by less.** This is one run of 9e64ed21, of about 230 core-hours, on new machines of the same shape.
Other tenants took 3% of the shards' machines, where they had taken 8%, so the gains aren't all the code's.

Our script had two faults. One of the six clients was still signing in when the first traffic began, so **the peak and the zone had five sixths of the load.** And that client's files were too large to fetch, so the figures are the other five's, and **the verdict of the checker that ran through the resize is lost.**

| | b3bbb138 | 9e64ed21 |
|---|---|---|
| The floor's round, hedged: p50; p99, ms | 20; 63 | 29; 114, just after the start |
| The first 80 s, at five sixths of the peak, with the checker and right after the import | | 52; 329, and 0.04% given up |
| The whole peak for 45 s, with no checker | 91; 357, with one | **45; 196** |
| The same just before, through c81d0b10's gateways | | 48; 180 |
| A push's acknowledgement in those 45 s | 408; 958 | 428; 1,047 |
| Given up of 2,000 searches a second; their p50 | 36% | **15%;** 535 |
| A call's CPU then, ms | 0.52 | 0.43 |
| The import, s | 244 | **198,** with a limit of 89 |

**The gateways' changes took 7% off the median, and show no gain at p99,** in one run each. Both followed a restart of all gateways. The floor was measured while 459 processes were new, and is no limit for the later figures.

In the first 80 s a search began after 10 ms at the median and 80 at p99, and its round took 30 and 135. **So the catalog is now a large part of the tail.** Catalogs and etcd were the busiest role in every phase: 65% at the peak, where the shards' machines were 25% busy.
At 2,000 a second the gateways were 74% busy, the catalogs 77%, and the median shard machine 60%, with the fullest at 92%.
With three times as many pushes in flight, the import's mean push waited 2.8 s to be accepted and 0.8 for the store, and the catalogs' machines were 81% busy. So the leader sets its rate.

| Seconds from the cut | Search p50, ms | Given up | Lacking shards | A push's p99, s |
|---|---|---|---|---|
| 0 to 45, without a zone that didn't hold the leader | 108 | **3.1%** | **7,** all in the first 6 s | **17** |
| 45 to 65, as it returns | 121 | **2.9%** | None | **11** |
| 65 to 120 | 52, and 164 at p99 | None | None | 0.65 |

The cut and the return took 6 and 9 s to reach every machine.
**This time no search was refused for load while the zone was lost.** The gateways' pages took 72 ms at the median and 258 at p99. But the clients still reached the five gateways that were cut off, and went on asking them.
Those answered about 9,000 searches and 5,600 pushes with 503, and the searches that we looked at waited a second for that. Nearly all that were given up in those 45 s ended so. We take that for the cause of the pushes' tail too.
A gateway that has heard no catalog for seconds could refuse at once. We don't know whether the earlier runs' clients reached that zone, so these rows may not compare with theirs.

| Seconds from `spur resize --replicas 3`, at the peak | Search p50; p99, ms | Given up |
|---|---|---|
| The 10 before | 45; 113 | None |
| 0 to 30 | 284 to 419; endless | **13%** |
| 30 to 40 | 60; 674 | 0.4% |
| 50 to 110 | 51; 191 | None |

**The filling is still too eager.** 1,693 shards had three replicas after 7 s, and all after 49. It cost about as many searches as before, over a longer time, and most ended with `budget`. No answer lacked a shard.
