# One state of the load

## The problem

[One limit](one-overload-controller.md) set how many searches began. Beside it were three frequencies of waits for cores, and two limits on heavy callers that rose and fell with time. "Overloaded" had four definitions.
On real machines a refusal took 140 ms at the median, and a review suspected that the poll of wide rounds fails with over 40 gateways.

## The design

Each round makes one report. `admit/gauge.go` computes one state from the last reports, and the rest of the package only reads that.

| What | Was | Is |
|---|---|---|
| Searches in flight | n × 200 ms / delay | The same |
| Heavy callers' steps | A limit that halved and doubled | The same formula, from their number and the wait for spare cores |
| Their window beside light callers | Another such limit | The same formula, for a shorter wait |
| Whether cores are full, spare cores are lacking, or wide rounds wait | Three frequencies | Medians of the same samples |
| Overloaded | Four predicates | One: the delay is long, and either cores explain it or searches are held back. A crowd that is being turned away counts too, since it waits in the gateway |

The state still has the waits for cores beside the delay. A search's delay says nothing of the queue at low priority, which heavy callers fill. The ceiling on pushes still moves step by step, though by the state's strain.

## Refusing at once

A search used to wait in line for 100 ms before it was refused. Now one that finds the line full in an overload is refused as it arrives. Each refusal counts for a second as if it stood in the line, so the line shortens as the excess grows, and a burst or a stall still has all of it.

A caller who returns within 100 ms of a refusal waits as before. A client that ignores `Retry-After` would otherwise spend the gateway's cores on refusals.

These are the model's scenes of ten seconds. The counts fall by about 2% because no long line is served after the scene's end.

| Scene | Good answers | Their p99, ms | A refusal's p50, ms |
|---|---|---|---|
| Three times the capacity of the shards' cores, 15 gateways | 7,304; now 7,161 | 422; 297 | 108; 0 |
| The same at the catalog | 7,295; 7,163 | 366; 292 | 107; 0 |
| The same at one gateway's cores | 2,086; 2,052 | 462; 467 | 104; 0 |
| 100 users who each send 20 a second | 5,172; 5,115 | 367; 367 | 103; 102 |

We first gave the shedding of waiters a longer line than arrivals had. The few who then stood in a short line were passed by every lighter caller, and were refused only after 267 ms.

## On simulated machines

    spur-lab width machines bin/spur --repos 600 --mean-files 10 --duration 9s --scenes peak,ramp --ramp 700,1240,2100

These are three runs of each in turn, on 32 cores. The host was noisy in all but the last pair, so they show no loss, and prove no gain.

| | c419bf46 | 9feb5bcf |
|---|---|---|
| The peak: p99, ms | 274, 312, 238 | 326, 252, 222 |
| 700 a second: given up | 17%, none, none | 1.2%, none, none |
| 1,240: good answers a second | 435, 698, 876 | 508, 852, 858 |
| 2,100 | 628, 488, 736 | 654, 720, 865 |
| The p99 of those given up there, ms | 964, 1,028, 1,056 | 513, 969, 978 |

So the slowest 1% of those given up still take about a second. We didn't trace them. This design adds no capacity: when real machines gave up 15% of 2,000 searches a second, the median one was 60% busy but the fullest 92%, and a wide search needs that one too.

## Many gateways

The suspicion was right, and there was a worse fault: [a queue passed for a slow network](bugs/many-gateways-missed-an-overload.md). Cells are good answers, and then late ones.

| Scene | Gateways | Before | After |
|---|---|---|---|
| 900 searches a second on a catalog that can do 300 | 40 | 3,052; 131 | 3,078; 0 |
| | 100 | 445; 8,652 | 2,337; 744 |
| One full machine with no twin, a capacity of 400, and 480 offered | 40 | 4,331; 10 | 4,099; 0 |
| | 100 | 3,482; 1,334 | 4,228; 0 |
| The same with 1,200 offered | 40 | 3,623; 2,893 | 3,738; 300 |
| | 100 | 5,019; 4,322 | 2,672; 1,432 |

Before, the good answers of the last two rows were nearly all of narrow searches. **A hundred gateways still miss a third of the capacity in the first ten seconds of a threefold surge.** Each lets in about four searches before it has an answer, and that is seconds of such a cluster's work.

| Tried | Outcome |
|---|---|
| Any four slow wide rounds show a line | A sick machine's fits got 2.3% of searches refused |
| Four that are alike, if they span 250 ms | Answers come in bunches, so the rule went on and off, and the limit leapt from 1 to 35 |
| Samples of all rounds that last twice as long | Calm ones outvoted a surge for longer: 1,144 late, and not 744 |
| One long delay disproves a slow network | Noise did that, and 52 searches were refused on a network of 300 ms |

## What the bound on an import costs

A short import had seemed [a fifth slower](cost-of-the-fixes-since-b65a846a.md) with the bound on its backlog. These are longer ones, three of each in turn, in unique MB a second.

| Cluster | b65a846a | 8b12b132 |
|---|---|---|
| 2,016 shards in 32 processes, three gateways and 4,608 pushes in flight, on 32 quiet cores for 40 s | 40, 40, 43 | 45, 43, 41 |
| Two shards, whose four replicas filled two cores of a busy machine, for 55 s | 5.5, 6.5, 5.4 | 5.2, 5.8, 5.5 |

**On uneven machines it does bind.** On 99 real shard machines, the slowest was three times slower than the median. It was 85% busy over an import of 142 s, and the median one 49%. The import nearly stood still for 45 s, while that machine worked off the forks of one huge repository.
Then the store had to take all the waiting pushes at once, and for 20 s even that machine had little to do. So the bound costs about a seventh beyond the slowest replica's pace, which is the price of keeping that replica. Holding pushes back after they are stored would close the gap, and wasn't built.
