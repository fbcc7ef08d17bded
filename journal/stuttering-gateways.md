# Gateways that stutter

This goes on from [the waits of a wide search](waits-of-a-wide-search.md), and answers [the first run's](first-run-of-owners.md) open question.

## The problem

On real machines, ten minutes of the peak had a p50 of 50 ms and a p99 of 261 (42a7b6e1, 504 processes, 8 gateways). **We had suspected checkpoints, archiving and etcd's compaction, and it was none of them.**
The p99 of each 20 s followed the CPU that the worst gateway lost to its host: about 90 to 135 ms below 20%, and up to 500 above 40%. A shard machine that lost 55% throughout did no harm.

One sound gateway's own part took under 32 ms at p99, and its rounds over 256. So it was waiting for other owners, though it could race and bypass them:

- **It had raced one search in ten, which was all of its budget.** That is only one part in 60.
- **A bypass needed three lost races running.** Such a host stops its guest for tens of milliseconds at a time, and the gateway is quick in between.
- **Five good trials brought an owner back,** which took a second once it had nothing else to do.

The run's 429s came in five bursts of up to 1.4 s, each after a tenth of its timeout or more. That fits [the intake](bounding-searches.md) at its floor of 30 searches a second, on a gateway whose usual traffic was 57.

## What changed

| Change | Why |
|---|---|
| Losses add up, and 40 wins make up for one | They needn't be running |
| Each owner's loss takes a little off the others' | If all lose alike, the cluster is busy, and bypassing any would make it worse |
| An owner returns one loss short of a bypass. If it relapses, its trials pause for 5 s | A gateway without work seems well |
| A race that beats its owner costs the budget only that part's share | Races in vain are waste, and stay as rare as they were |
| A third of the gateways may be bypassed, and not a quarter | Three of eight were sometimes slow at once |
| Each route has its own order of heirs | One disputed owner used to change the heirs of every other's routes |
| A gateway without a range inherits a whole one | With 32 gateways and 500 routes, twelve have none. This wasn't timed |
| A gateway that most others bypass gives up its own range, and packs for nobody | It needs its CPU for its own callers |
| The intake's floor is 30 a second for each core, up to four | So few searches aren't what fills the cores |

## Each change's gain

We compared them on a virtual clock, with the real owners and hedges: 8 gateways, 252 pairs and 300 wide searches a second for 20 s. A packet took a log-normal 1.1 ms each way, and every machine stalled for about 10 ms twice a second.
A stutterer's network stood still for 10 to 80 ms at a time. The model has no CPU, and isn't kept. Each cell is the round's p50 and p99 in ms, for the sound gateways' callers, from one run. Repeats differ by about 3 ms at p99.

| Stutterers, and the time that they lose | None | Two, 15% each | One, 40% | 50% and 30% | 50%, 30% and 20% |
|---|---|---|---|---|---|
| Before | 25; 53 | 27; 85 | 28; 100 | 34; 134 | 52; 181 |
| Cheap won races, five losses that 16 wins each undo, rests, a third, and heirs | 25; 54 | 28; 77 | 27; 60 | 29; 74 | 38; 121 |
| Four losses, and 40 wins | 25; 54 | 29; 70 | 26; 60 | 29; 68 | 33; 90 |
| The others' losses count for less, and the own range goes (5cb3d136) | 25; 53 | 29; 69 | 27; 62 | 29; 69 | 33; 84 |

The first five changes weren't run apart. The shards' calls rose by under 1%. Giving up the own range saved 3% of all packets with two stutterers, and about 10 ms of the p99 of all callers.

On [the benchmark](width-benchmark.md), `--fault gateways-stutter --duration 10s --repos 600` stops two gateways for 40% of the time. These are three runs of each, in turn, before the own range went.
The host took much of the machine in the runs marked \*.

| p50; p99, ms | Calm | While they stutter |
|---|---|---|
| Before | 98; 303 \*, 68; 186 \*, 55; 129 | 169; 359 \*, 116; 265 \*, 110; 308 |
| After | 76; 193 \*, 57; 149, 49; 136 | 130; 271 \*, 79; 184, 78; 168 |

## Tried, and left out

These ran in the model, on top of the third row.

| Tried | Result |
|---|---|
| Looking for late parts every millisecond, and not every five | Nothing |
| Three times the budget of races | 2 ms at p99, or 8 with three stutterers. Races in vain would triple where the shards are what is slow |
| Racing at 1.5 times the median part, with four times the budget | 4 to 9 ms at p99, for 3 to 4% more calls to the shards, whose CPU is the limit at full size |
| A gap of 170 µs for each route | 1.3 ms at p50 and nothing at p99 when calm, for 30% more packets. Real gateways' machines were already half busy |
| 40 saved hedges for each process | Nothing |

We reasoned about three more. **Shorter ranges for slow owners** don't help, since a stall delays a part of any length. **An owner that measures its own stalls** misses those of the tunnels and threads beside it, which races see.
**A list from the leader** would make all gateways agree, but they do so within about a second anyway, and it would fail with the leader.

## What limits it now

**A stutterer's own callers.** In the model, the p99 of all callers is 108 ms with one stutterer and 142 with two, where it was 136 and 161. Their requests must pass that machine, so only a load balancer can spare them.
A stutterer also still feeds its shard processes, which delays pushes and no search. Moving those would make a process without a twin missing for a moment.

## On real machines again

With these changes (38899b19, 270 s, other machines), the peak had a p50 of 43 ms and a p99 of 118 at the clients, and no search was given up. While one gateway lost 36 to 52% of its CPU, the gateways' p99 was 107 to 139, where it had been 180 to 250.
What remains is the calm path. A call takes 4.7 ms outside its handler, a departure's slowest 9.4, a part 17, and the slowest of eight parts 28.

[A later run](serial-steps-of-a-search.md#fourteen-settings-in-one-run) switched bypassing on and off. Without it, the median was 10% longer.

On the benchmark, the calm p99 is still 125 to 168 ms on a quiet host. A departure's calls there take 55 ms at p90, against 19 on real machines. The stand-ins' programs are the likely cause, since twins share one, and its collections of garbage defeat both hedges and races.
