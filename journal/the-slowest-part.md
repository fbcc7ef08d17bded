# Why the slowest part takes eight times a call

**It waits for a pair of twins that are both on busy hosts, or for a noisy gateway, and no kind of hedge helps there.** The same build on two sets of machines gave a p99 of 388 and of about 150 ms.
What the code could give back was smaller: the rounds for hints, calls that were made twice, and gaps that were twice as long as they needed to be.

## The questions

On [machines of one core](a-thousand-machines.md) the median call takes 7 ms, and the slowest part of a search 59, although calls are hedged and parts are raced. One machine has neither those tunnels nor their hosts' stalls.
So two fifths of that cluster, with six gateways and 180 shard machines, is to answer these:

1. Where is the last call of a slow part late: before it leaves, on its way, in the shard process, or on its way back? Was it hedged, and when?
2. Do twins, or all of an owner's calls, stall together?
3. What is the most that batches, hedges and races could gain? Each is switched to its extreme, at random, by the second.

A second visit, to new machines of that shape, asks what the remedies gain: fewer calls, fewer hedges and races, and no calls for a process that is stalled just now.

Both ran c81d0b10 with the traces and switches of 3a96704e, which the next commit reverts. They had 792 shards with 8.8 GB, 400 searches and 200 pushes a second, and 5% of weak regexes, and took 104 core-hours.
Packets pass through tunnels that use the machines' cores, and processors differ twofold. In the second visit two of the six stores ended with full disks.

## Where a search's time went

| ms: p50; p99 | First visit | Second, over all its settings |
|---|---|---|
| Taken from the gateways by other tenants | 4 to 59% | 3 to 12% |
| A search, at the client | **92; 388** | **46; 147** |
| It begins | 7.5; 61 | 4.5; 31 |
| A part's way to its owner and back | 7.9; 75 | 2.8; 19 |
| Its wait for a batch | 6.6; 22 | 5.7; 21 |
| One call, outside its handler | 7.4; 57 | 5.4; 21 |
| All of a part's calls | 24; 195 | 13; 54 |
| The round | 67; 316 | 34; 101 |

A usual search makes four trips in series: to its gateway, the catalog, the owners and the shards. The traces show what more steps cost, by taking each out of every search:

| Step | Searches that have it | p99 without it: first visit; second |
|---|---|---|
| Searches for a hint | In the second visit, 6% spent over 10 ms there, and **1.1% over 50** | **-8%; -10%** |
| Begin | All | -7%; -5% |
| A sample | 6% | -5%; -6% |
| Names | 36% | -4%; -3% |
| A fetch of lines | 22% | -3%; -2% |

## Why the last call was last

In the first visit, 3.5% of parts took over 120 ms.

| Their last call | Share | Its mean wait, ms: on the way; in the process; on the way back |
|---|---|---|
| Had no hedge: both twins are usually slow, or all calls were late | 28% | 40; 77; 21 |
| Was late, and the twin's budget of hedges was spent | 29% | 47; 102; 7 |
| Was hedged, and still came first | 17% | 33; 80; 20 |
| Was the hedge, which left after about 100 ms | 26% | 15; 17; 10 |

**Eight of the 180 processes had 63% of those calls, and they were four pairs of twins.** Their hosts took up to 52% of their core, in stalls of up to 110 ms, or their processors were slow. Each was 63 to 77% busy, where the median was 41%.
Hedging assumes that the twin is sound. With one machine in eight slow, two or three of 180 pairs are slow on both sides, and six or more of 459. Every wide search needs each of those pairs.
A real-time thread on each machine saw the stalls too, so they aren't Go's. On quiet machines, the 4% of calls that took over 3 ms were half of the handlers' time.

## Each setting alone

Settings were switched at random by the second, and we fitted their effects on those seconds' quantiles. The model is [that of owners](relays-or-owners.md#in-the-model), with these visits' shape, and stalls of 6 ms. It had three to five seeds, and its p99 is good to about 10%.

| First visit, on noisy machines | p50, ±4% | p98, ±5% | The model's p99 |
|---|---|---|---|
| A third of the gap between batches | **+19** | **+12** | +31 |
| Both twins are asked at once | **+16** | +7 | +3 |
| Races begin 8 ms after the median part, with no budget | **+16** | **+23** | |
| Hedges have no budget, and late calls are looked for every 3 ms | +5 | +9 | |
| Hedges at 1.5 times the median | +2 | +1 | |
| No narrow search waits for a batch | -3 | -3 | |
| An answer waits 1 ms for its packet's others, and not 5 | -8 | -8 | |

| Second visit, on calm ones | p50, ±1.4% | p98, ±3% | The model's p99 |
|---|---|---|---|
| That wait of 1 ms | -2 | -4 | +16, with 14% more packets |
| Half as much gap again | **+13** | +5 | |
| Ranges are cut among the gateways that don't stand aside | +1 | +4 | -5, with 13% fewer calls |
| A twin's latency is averaged over 256 calls, and not 16 | +1 | -1 | -2 |
| A twin must be 1.75 times slower to leave its turns, and not 1.25 | **+5** | +2 | |
| A process with an old call unanswered leaves its turns at once | -2 | -2 | +11 |
| Hedges wait 15 ms beyond the median, and 40 are saved | **+6** | +2 | |
| No race before 150 ms | -2 | -1 | +24 |
| A shard process has two threads, and not three | 0 | -3 | |

So on noisy machines whatever adds packets costs more than it gains, and on calm ones the settings are near their best. In the model, a slow twin that keeps a 32nd of its turns, or gets its hedges later, made no clear difference either.

## What changed

| Change | Why | Gain alone |
|---|---|---|
| [The causes of an empty path are tried in one round](bugs/hints-were-the-slowest-searches.md) (b01fb024) | They took up to five rounds and three calls to the catalog | At most the table's 8 to 10% of the p99. On 48 shards, the table below has 39 to 52 ms before, and 33 to 40 after |
| A bypassed range is dealt out in runs of four routes (5a41870b) | Neighbours in the ring share a process. Dealt one by one, they went to two owners, and it got two calls. A search made 128 calls where 90 would do | In the model, 11% fewer calls, 8% fewer packets and 11% off the p99. Runs of eight, or ranges cut anew, gained no more |
| The runs of a second bypassed owner are dealt evenly (the same) | They all went to the next gateway in order | Without a zone's five gateways, the longest range has at most 64 routes of 480, where it had 90 |
| An owner's parts are no crowd (cf54f4c5) | They made a fifth of narrow searches wait for a batch, with which they shared no packet. The next gap was then twice as long | In the traces, rounds that met no such gap waited 11 ms at p90 for their last batch, and all rounds 14 |

[At the full width](a-thousand-machines.md#the-third-run), in one run each, these and the other changes to gateways took 7% off the median, and nothing off the p99.

## The two regressions on one machine

These ran in turn on six cores of a busy virtual machine, with 200 or 260 searches and about 100 pushes a second. Its other 26 cores were mostly full, and a run follows that more than the build.

**48 real shards.** 3d6f28c's own `spur-lab load` drove all three, since a newer one can't load it. Cells are p50; p99 with writes, in ms.

| | 3d6f28c | c81d0b10 | With the hints' fix |
|---|---|---|---|
| A search | 7.5; 55, 14; 120, 4.2; 32, 3.0; 27 | 7.0; 49, 6.0; 39, 7.4; 47, 10; 52 | 7.5; 37, 7.7; 37, 6.8; 40, 6.4; 33 |
| A push's acknowledgement, p50 | 46, 51, 41, 40 | 92, 89, 92, 100 | 97, 98, 94, 90 |

The fix takes a fifth off the p99. **The first release's two best runs are still quicker, and have about half the median.** A push's acknowledgement has doubled too. We didn't find the commits behind either.
Nine of 25 traced searches from the slowest 2% waited for hints, which the first release lacks. Seven were the load's checks of a push, which come in a burst when an entry publishes many.
In an execution trace, a shard process's calls waited for locks and turns for 0.05 ms each, and for a thread for 0.8. Staging and merging were 64% of that process's CPU, and all processes shared the cores. So writes slow searches through the kernel's scheduler, and not through any lock of ours.

**Stand-ins.** Three gateways of one core had 192 stand-ins, driven by c81d0b10's `spur-lab`. Nine of 25 from the slowest 2% waited for hints here too. Nearly all the rest came in two bursts, as a collection in a program of stand-ins makes.

| p99 with writes, ms | 5d20ddae | c81d0b10 | With all of the changes |
|---|---|---|---|
| While the other cores were nearly idle | 107, 115, 82 | 141, 101, 100 | **108, 66, 72** |
| While they were partly busy | 189, 214 | 313, 325 | 178, 181 |
| While they were full, and before the last two changes | 321, 243, 190 | 332, 145, endless | Endless, 109, 188 |

In the first two rows c81d0b10 was slower than 5d20ddae in four of five turns, and the changes took that back. The median of the quiet runs is two thirds of 5d20ddae's, **so the goal of a half is missed.** Neither benchmark ran at its full size.
We left the benchmark as it is. Three more runs of each build, with fifteen times the room for the stand-ins' garbage, fell among the full ones and showed nothing.

## Wrong guesses

- **We took the spent budgets of hedges for the cause.** They are spent because the twin is slow too.
- **We expected a stalled process to be worth avoiding at once.** Its twin then gets packets that no batch shares.
- **We expected much from fewer calls.** With all such settings a search made 95, and on calm machines it was no quicker. They should count where cores are short, which these visits didn't try.
- We suspected the gateways' collections of garbage, for parts that ended long after their last answer. Those had been cancelled by a race.

## What stands in the way

1. **Pairs with two slow machines.** Only a third replica, less work for each call, or a placement that knows the machines' speed can help. With one machine in eight slow, three replicas leave one such route in 500.
2. **A search's own gateway.** In the first visit, searches through the quietest took 62; 275 ms, and through the noisiest 109; 417.
3. **Regexes with no useful trigram.** They are 2% of searches, and took 88 ms at the median even on the calm machines: a sample, and then a round in which each process works for milliseconds.
