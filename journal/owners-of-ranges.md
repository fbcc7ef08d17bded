# Gateways own ranges of shards

This builds what [direct calls](direct-calls.md) left open.

## The problem

With 1,000 processes a wide search makes 500 calls. On real machines, the median call spent 0.6 ms in its handler and 31 ms outside it, and the peak collapsed. Departures didn't help: with a gap of at most 25 ms
and 30 wide searches a second, a gateway had little to put together. Four times the gateways still failed 2.4%, since each had still less.

## The roofline

| For the peak's 170,000 calls a second | Packets a second, both ways |
|---|---|
| One each | 340,000 |
| Eight gateways that each ask all processes | 300,000, measured, with everything else |
| Eight owners, with a departure every 16 ms | 64,000, and about 17,000 for the parts |
| Feeding and reports, whatever the design | 11,000 idle, and about 30,000 with the pushes |

So about 110,000 is the floor with this gap, and it doesn't grow with the searches. We measure 124,000. The rest is narrow searches, samples and hedges.

## The design

[The architecture](../docs/architecture.md#ranges-and-batches) has the rules. These were the choices. Those not chosen were reasoned about, and not built, unless it says so.

| Question | Chosen | Not chosen |
|---|---|---|
| Who says that a shard is missing? | Only the gateway that has the search. An owner gives a silent pair 200 ms, and leaves it out. A gateway keeps for itself the routes that it already thinks lost, so a lasting outage costs no second wait | The owner sends its verdict, and the searcher tries again briefly. That needs the age of each one's map, and an owner that is cut off from a pair could make it missing in any round that outlasts the retry |
| Both answer a raced part | The owner wins only with a whole answer | Taking shards from both. A scan that counted twice would double the estimate that decides a refusal |
| A new gateway | It is used at once | Bypassed until trials have warmed it. After a restart of all of them, every search would be direct, which is the collapse |
| A bypassed owner returns | After five timely trials | After one. A starved gateway passes that whenever it happens to run |
| What an owner sends | Each scan as it came, without the lines of unlikely hits | One joined scan. Decoding the parts is 2% of a gateway's CPU, and the searcher reads each scan's place and work |
| Silence | Pings, as before, in one state machine for processes and owners | Counting silence in the link. It would need a beat every 100 ms on each link with a call open |

## Each change's gain

On [the benchmark](width-benchmark.md), on 32 cores, at the whole peak. Each row is three runs of 10 s, or of 15 s for the first. The gateways have 16 cores in all, and their cores here are without the charge for packets.

| | Given up | p50, ms | p99, ms | Packets a second | Gateways' cores |
|---|---|---|---|---|---|
| Direct calls (ce362052) | 24%, 40%, 31% | 571, 867, 552 | endless | 256,000 | 12.3 |
| Owners (fdeef9ea) | 0, 54%, 0 | 112, endless, 233 | 269, endless, 481 | 163,000 to 187,000 | 11.1 to 12.4 |
| Hedges go with departures, and idle links are quiet (80cd4b14) * | 23%, 9%, 22% | 288, 139, 263 | endless | 153,000 to 163,000 | 10.0 to 11.3 |
| A gap of 250 µs a route, not 150 (ef4ec104) * | 45%, 8%, 3% | 826, 144, 88 | endless | 125,000 to 130,000 | 9.6 to 10.2 |
| No goroutine for each call (3006e58f) | **none** | 77, 61, **48** | 302, 156, **113** | 125,000 | 7.8 to 8.5 |

The rows marked * had [the first bound on searches](bounding-searches.md), which refused too soon. Nearly all that they gave up were its 429s. The host took much of the machine's CPU in the runs with 54% and 45%, and some in all but the last of the last row.

A smaller shape shows the cheap changes apart from that bound. It is one run of 8 s each, with searches alone, on three gateways of one core, on a busy machine.

| | Processes; searches a second | Packets a second | Gateways' cores |
|---|---|---|---|
| Owners | 300; 130 | 36,200 | 1.45 |
| Hedges, cancellations and heavy callers go with departures, and answers wait 5 ms for each other (1a002f52) | | 34,600 | 1.37 |
| Idle links are quiet (774acb2a) | | 33,000 | 1.35 |
| The same, with the first bound | 376; 170 | 41,300 | 1.91, with 12% refused |
| A gap of 250 µs | | 30,900 | 1.49 |
| No goroutine for each call (fb4e400d) | | 31,000 | 1.23 |

Quiet links halved an idle cluster: from 20,000 packets a second to 11,000, and from 0.87 gateway cores to 0.5. What remains is feeding.

A lone gateway has no owners, and gains from the rest. With 125 real processes and 400 searches a second, in one run each of 68add370 and d113a76a, its packets fell from 20,300 a second to 13,300, its cores from 2.6 to 1.8, and the shards' cores from 16.8 to 12.8.

A small cluster uses none of this but the cheaper calls. With 48 shards in 4 processes, searches alone took the same time before and after, in five pairs of runs. With writes the new build was slower in four of those pairs: at the whole peak
on 32 cores, 11 ms against 9 at p50, and 65 against 50 at p99. Its shards used 5 to 10% more CPU in those four. All but one pair had different pushes.
Two more pairs with the same traffic, on six cores of a busy machine, went one each way: p99 was 80 ms against 60, and 45 against 56. We found no cause.

**Later runs on an idle machine show no difference.** Both builds ran at once, each on 16 cores with half of the peak and the same traffic, and then changed cores. There were three seeds, and so six pairs, with `--repos 1500 --duration 8s`.

| With writes | 68add370 | d113a76a |
|---|---|---|
| p50, ms | 7.7, 6.2, 6.1, 6.0, 5.9, 5.9 | 7.8, 6.1, 6.2, 5.9, 5.8, 5.8 |
| p99, ms | 43, 31, 20, 20, 21, 19 | 50, 32, 20, 19, 23, 20 |
| Shards' cores | 8.0, 7.0, 6.8, 6.9, 6.6, 6.4 | 8.2, 6.8, 6.9, 6.8, 6.3, 6.3 |

One build's p99 differs twofold between seeds, which is more than the earlier pairs did.

## What failed, and wrong guesses

- **We took packets for the whole cost.** With owners alone the packets fell by 45% and the gateways' CPU by only a fifth. Each call still had a goroutine, which started with a small stack, grew it, and waited twice. That was a third of the CPU.
- **Bypassing made an overload last.** In the first version, an owner that had been silent for 200 ms stayed bypassed until its trials were timely. On starved cores every gateway bypassed every other, and direct calls then kept all trials late.
  Now any whole answer ends a bypass for failure, and only the quarter for slowness remains.
- **Lateness by the median part has a hole.** If most ranges hold a dead pair, no median comes in time, and the first search said `budget` where direct calls said `shards_missing`. The test that compares the two under every pair of faults found it. A brief part is now late after 200 ms in any case.

## What limited it then

[The next page](waits-of-a-wide-search.md) goes on from here.

Every wide search waits for the slowest of all owners, and each of those is about 60% busy on two cores, with pushes and collections of garbage beside its parts. The median call takes 6 ms, and the median round 42.
A gateway's CPU is now 30% sockets and TLS, 15% the calls' own work, and a fifth pushes and feeding. It allocates 120 MB a second, so it collects about once a second.

[Under faults](earlier-wide-runs.md#under-faults), a bypassed owner raises the others' median by 30 to 40 ms. Each of them then asks its range directly, which doubles their departures and stretches the gap to its limit. Handing such a range to the remaining owners would avoid that.
A slow gateway triples the p99, for a reason that we didn't find.

Next we would send one message for all of a departure's searches to a process, decode answers into reused memory, and keep pushes' compression off the cores while parts wait.
