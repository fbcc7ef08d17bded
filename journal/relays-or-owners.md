# Relays against owners

**Owners stay.** [On real machines](where-the-time-goes.md) they beat relays in every scene, and noisy gateways now own no range. In simulation, relays on the shard processes are quicker at the peak with eight processes on a machine, and slower in most other runs. This page has both kinds of relay, and what a better one must do.

## The problem

With [owners of ranges](owners-of-ranges.md), every wide search waits for every gateway. At the full width a call took 7 ms at the median, an owner's part 38, and the slowest of 15 parts 107. A search cost 390 packets.

## The roofline

These are for one search of 504 processes, without hedges, at 340 wide searches a second.

| | Packets between machines | Of those, at gateways | Packets within machines | Trips in series | Machines that it needs, and that have no twin |
|---|---|---|---|---|---|
| Direct calls | 1,008 | 1,008 | 0 | 1 | 1 |
| Owners | about 380, and fewer as the rate grows | all | 0 | 2, and a wait for a batch | 15 |
| Separate relays | about 380, likewise | 16 | 0 | 2, and a wait twice as long | 1 |
| Relays on shard processes, 8 on a machine | 126 | 126 | 882 | 1, and one within a machine | 1 |
| The same, 1 on a machine | 1,008 | 42 | 0 | 2 | 1 |

A relay on a shard process wakes each process once for each search. An owner's packet brings it about three.

**The noise sets a floor too.** On [simulated machines](simulated-machines.md), with only the gateways stalling and relays as the fan-out, the round's p99 is 82 to 109 ms. That is the search's own gateway, which no fan-out can spare it.
**The cores set another.** At 0.5 ms a call, 2,000 searches a second take 3.4 of each shard machine's four cores, before packets, pushes and stolen time.

## What was built

| Commit | Design |
|---|---|
| 53004924 | **Relays on shard processes.** The calls for a *cell*, which is one machine or 24 neighbours in a zone, go in one packet to one of the processes that are called. That process passes the others on, as bytes, and sends the answers back together. The gateway still chooses, times, hedges and judges each call. A relay needs no map, and the last release's processes simply say that they can't relay. It removes 1,419 lines and adds 699, without tests |
| 58761242 | **Separate relays.** The same protocol, through 16 more machines that batch all gateways' calls. Twins have different relays. It ran only in the model |
| 1de84dd3 | **More hedges,** with owners. A process that reports idle cores takes three hedges in ten calls and saves 30, where it took one and saved 10 |

The next commit reverts each. Each also has a model, `go test -tags model ./internal/cluster/fanout -run TestModel`: the real fan-out and links at the full width, on a virtual clock and simulated machines. It has no admission, catalog or pushes.

## In the model

Cells are the round's p50; p99 in ms. Runs are of 4 to 8 s, so a p99 is good to about 20%. Three figures are three seeds.

| | Owners | Owners, more hedges | Separate relays | Relays on shard processes |
|---|---|---|---|---|
| The peak, 8 on a machine | 72; 189, 71; 240, 72; 193 | 59; 157, 62; 213, 59; 164 | 87; 185, 77; 198, 81; 188 | **47; 157** |
| The same, relays with more hedges too | | | | **40; 146, 34; 175, 32; 119** |
| Packets a second there: all; at gateways | 147,000; all | 148,000; all | 137,000; 24,000 | 70,000; all |
| The peak, 1 on a machine | 95; 206 | 87; 198 | 92; 169 | 68; 178, with 491,000 packets |
| A zone lost | 119; 266 | 118; 258 | 127; 227 | 113; **11% time out** |
| 700 wide searches a second | 107; 215 | 111; 360 | | 99; **7% time out** |
| 1,100 | 214; 455 | 217; 566 | | |
| Machines that hardly stall | 20; 60 | | | 16; 33, with more hedges |

**The searches that time out are those of one gateway,** which loses 40% of its time. With relays it must carry all of its own searches' packets, where the others would bypass it as an owner.
Once it falls behind, its calls are late, and hedges and cancellations triple its packets. Admission might have stopped that, and the model has none.

## With real gateways

These are single runs on 32 idle cores, of 5d20ddae and of the tree of 53004924 before a rebase. The shard machines had `--slowness 1`. The second also had the placement in a ring, and [asked no replica that was behind](bugs/a-returning-zone-failed-searches.md). Cells are the search's p50; p99 in ms.

| | Owners | Relays on shard processes |
|---|---|---|
| `machines`, the peak | 98; 321 \* | **73; 284** |
| Gateways' packets a second, and cores | 120,000; 9.8 | 88,000; 6.9 |
| Hedges a second, beside 104,000 calls | 8,700 | 18,200 |
| The first seconds without a zone | 155; 1.6% given up \* | 129; 526 |
| The zone lost | 164; 609 \* | 129; 434 |
| The zone back | 212; 681 \* | 140; 590 |
| Good answers a second, of 700 and of 1,240 | **489 and 696** \* | 381 and 227 |
| `machines --per-machine 1`, the peak | **90; 266** | 127; 459 |
| There, good answers of 700 | **725** | 384 |
| `stand-ins`, with writes | **61; 236** | 121; 423 |

The host took much of the machine in the run marked \*. Other runs of owners at the peak gave 78 to 85; 247 to 285, so the gain there is small.

**A part of the loss is the benchmark's.** The stand-ins took 10 to 15 real cores with relays and 7 to 11 without, and waited for them. But the cause is real: each call has a packet and two wake-ups of its own.
With sockets between the stand-ins, and not pipes in memory, `stand-ins` gave up 45% of its searches. That is what [relays on shard processes did before](direct-calls.md). We didn't measure real shard processes.

**More hedges, with owners,** had three runs in turn with their parent. The gain is 8% at the median on simulated machines and nothing else, so it wasn't worth another rule.

| | Before | After |
|---|---|---|
| `machines`, the peak | 85; 285, 78; 247, 82; 264 | 76; 251, 74; 254, 75; 260 |
| 700 searches a second | 193; 700, 143; 527, 171; 638 | 150; 584, 164; 568, 187; 684 |
| `stand-ins`, with writes | 82; 285, 57; 241, 60; 229 | 68; 237, 65; 238, 78; 274 |

## Each change alone, in the model

The relays' first, third and fifth rows had twins spread over more machines than the ring has, and so start from other figures.

| Change | From | To |
|---|---|---|
| Relays: a budget for pings. A gateway that had stalled for 100 ms pinged 504 processes | 6% time out | None |
| Relays: a brief call's cancellation waits for another packet. The slow gateway sent 5,600 a second | 11% time out without a zone | The same |
| Relays: an answer waits 2 ms for the others, and not 5 | 53; 181 | 52; 202, with 7% more packets |
| Relays: a slow replica leaves no turns to its twin, so that a search keeps to 63 machines | 45; 158 | 53; 171, with 13% fewer packets |
| Relays: hedging 3 ms after the median, with no budget | 53; 186 | 7% time out |
| Owners: no gateway stalls | 73; 181 | 56; 179 |
| Owners: no budget of hedges | 73; 181 | 58; 159 |
| Owners: only the gateways with 4% stolen own ranges, chosen by hand | 73; 181 | 67; 155, with 20% fewer packets, and 33% fewer without a zone |
| Owners: both of those | 73; 181 | 53; 129 |
| Owners: a way to the owner of over 15 ms counts as a lost race | 72; 189 | 69; 171 |

## Wrong guesses

- **We took the gateways' stalls for most of the wait.** In the model they are a quarter of the median. The shards' machines stall too, both twins at once in some pair for most searches, and the budget of hedges refuses some of the rest.
- **We expected 126 packets a search.** It was 206 in the model, since hedges and the turns that slow replicas leave to their twins go to other machines.
- **We thought of racing an owner sooner.** A part takes 30 ms and a stall 20, so the race would seldom win. It wasn't built.

## What to try next

1. **Give ranges only to quiet gateways.** It needs no new message, and it takes load off the slow ones. The gateways must agree on who is quiet, which lost races don't tell them soon enough.
2. **A relay must keep the batches.** The same quiet process should relay for all gateways for a while, and hedge within its cell. A gateway would then send about 21 packets a search, and be needed only at its start and end.
3. **Bound a slow gateway's own searches** by their time outside the handlers, before trying 53004924 again.
