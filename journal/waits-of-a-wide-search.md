# What a wide search waits for

This goes on from [owners of ranges](owners-of-ranges.md).

## The problem

On [the benchmark](width-benchmark.md) nothing was given up, but the peak had a p50 of 48 to 77 ms and a p99 of 113 to 302, where the goal is 30 and 100. A page's stages said only that the round for hits took the time.
So `spur_fanout_wait_seconds` now divides that round. This is one run of 8 s at 475d82bb, on 32 idle cores, with `--repos 600`.

| ms | Searches alone: p50; p99 | The peak: p50; p99 |
|---|---|---|
| The catalog's Begin, with its barrier | 1.4; 8 | 2.0; 23 |
| The way to an owner and back | 0.5; 13 | 1.1; 41 |
| A part's wait for its departure | 7.7; 16 | 7.8; 22 |
| From then to its last answer | 15.5; 69 | 21; 98 |
| **The round: the slowest of eight parts** | **37; 99** | **57; 170** |
| Fetching lines | none; 3 | none; 7 |
| The page | 38; 110 | 57; 173 |

Fewer than one search in ten has a sample or a fetch, and each takes a few milliseconds. There is no departure between gateways. So there was no round to remove.

## The roofline

**The wait.** Eight owners have a gap of 15.5 ms, and the last of their departures leaves 14 ms after a search comes. A packet then brings a process five searches, which take it 3 ms, and the slowest of 500 processes over twice that.
With the hops and the catalog that is about 24 ms. With sixteen owners the gap and the packet's work are both half as long. **The gap is the price of packets, and only more gateways or more packets lower it.**

**The CPU.** A wide search took the gateways 14 ms. Its 250 packets take about half of that, in the kernel, in TLS and in waking up, and they are fixed by the gap too.

## A model

A busy machine hides differences of a few milliseconds, so we compared designs on a virtual clock. It ran the real owners, hedges and links over pipes, with 340 wide searches a second and the stand-ins' times for a call, and it charged each packet 30 µs.
Its *rough* form is meant to be like real machines: 16 gateways, 50 to 70 µs for a packet, shards' machines that differ twofold, and each machine stalling for 15 ms on average every 3 s. It has no CPU, no catalog and no pushes. It isn't kept.

Each cell is the round's p50 and p99, in ms, with the same seeds in each row.

| | Eight gateways, two seeds | Rough, three seeds | One of eight gateways slow |
|---|---|---|---|
| 475d82bb | 28.9, 28.7; 39, 39 | 24.3, 23.0, 24.0; 77, 57, 61 | 38.6; 90 |
| Early hedges and races, and a bypassed range is dealt out (dc7af31c) | 25.7, 25.7; 41, 36 | 22.1, 22.0, 22.7; 52, 49, 52 | 28.0; 47 |
| A hedge soon after the bulk (067b8f3b) | 25.0, 24.8; 35, 37 | 22.2, 21.9, 22.6; 52, 47, 55 | 27.2; 43 |
| No bypass for one brief stall (82042f39) | 25.0, 24.7; 37, 34 | 21.9, 21.8, 22.4; 53, 48, 55 | 27.5; 51 |

With only eight gateways the rough form has a p50 of 35.

## Each change's gain

| Change | Why | Gain alone |
|---|---|---|
| An owner joins finished scans, and drops hits that can't be on the page. A request wakes three times and not for each answer | The searcher decoded 500 scans that the owners had just decoded | On the benchmark at the peak: gateways' cores from 8.5 to 7.7, p50 from 59 to 50, and a fifth less garbage with searches alone |
| Hedges leave within a millisecond, on a budget of packets | A hedge waited for the next departure | In the model 3 ms at p50, or 1.4 in its rough form, for 4% more packets. The benchmark's one run was spoiled by its host |
| A race begins after 25 ms and twice the median part, and waits for no departure | A stalled owner cost 50 ms, a departure and a call | About 10 ms of the rough form's p99, for 2% more packets |
| A bypassed owner's range is dealt out | Each gateway asked it too, so every gap went to 25 ms | With a slow gateway, p50 from 38.7 to 28.6 and p99 from 58 to 39, in the model |
| A call is hedged soon after nine in ten have answered | With a median of 9 ms and the bulk in by 11, twice the median was 18 | Under 1 ms with eight gateways, and nothing in the rough form, for 0.8% more calls |
| An owner must lose races for 100 ms to be bypassed | Earlier races made one stall of 50 ms enough | A third as many parts are bypassed in the rough form |
| Half of the budget of races is kept for parts that are well overdue | At the peak, earlier races used all of it: 52 to 61 a second, where 46 are earned. An owner that then stalled lost none, and one run's p99 was 712 ms as a gateway became slow | In a test, a search that meets such a stall takes under 50 ms, and not 310 |
| A regex's length is taken as typed | `Regexp.String` walks every rune of a negated class | 3 ms for each such class in a query, now 1 µs |
| A briefing is built only after a change | It was built three times a second for each process | 2.5% of a gateway's CPU |
| Gateways pace their reports by their number | Each called the leader 32 times a second | 250 calls a second in all, where 32 gateways made 1,000. A report waits up to 64 ms with 16 gateways, and 128 with 32 |

Wide lookups of blobs, which an import makes, now go through owners too. That wasn't timed.

Together with the same days' changes to pushes, three runs of 3bfee9bb give a p50 of 32 ms with searches alone and 48 to 51 at the peak, and a p99 of 83 to 87 and 127 to 131. **So the goal is still missed.**
The one run of 475d82bb, with fewer repositories, gave 38 and 59, and 98 and 164. The two weren't run in turn. With a slow gateway the p99 is now 182 ms, where it was 417.

## What failed, and wrong guesses

| Tried | Result |
|---|---|
| All owners leave together, by the wall clock (c265cb97) | 2.5 ms with eight gateways, and nothing in the rough form. It would have made speed depend on clocks |
| Four times the room for garbage (93bdea2c) | A fifth of the collections, and the way to an owner took 18 ms at p99 and not 29. But in two pairs of runs a search's p50 fell by only 1 and 4 ms, and its p99 rose. It took 384 MB |
| A gap of 170 µs for each route | 9 ms less at p50 with searches alone, and nothing at the peak, where the cores lack room for 25% more packets. **It is the thing to try on gateways that are under half busy** |
| An answer waits 2 ms for the others of its packet, and not 5 | 1 to 2 ms, for 13 to 20% more packets |
| It waits only while they keep coming | 0.6 ms, for 2 to 10% more |
| Hedging at 1.5 times the median | Three to five times the hedges, and a worse p99 in the rough form |
| A budget of 40 saved hedges, and not 10 | Nothing at the peak, and worse at five times its searches |

**We blamed the hedges for the benchmark's tail, and part of it is the stand-ins'.** Each of their eight programs collects garbage for 35 ms about once a second, and some pairs have both twins in one program, so no hedge helps.
With twins in different programs, a part's calls took 26 ms at p90 and not 40, with searches alone. But the peak's p99 fell only from 122 to 110. The benchmark is frozen, so we left it.

## Pairs that have just died

Searches that meet a pair in its first second of silence still wait for their timeout, which breaks "within twice the calm p99" for that second. To keep it, a shard would have to be missing after about 150 ms of silence.
A pair that is 300 ms away, or that stalls for 900 ms, would then make answers partial that are whole today, and the tests that forbid that are right: a shard that is busy isn't missing. Nothing tells the two apart sooner, so we kept the wait. It was [shortened later](missing-or-late.md#twins-that-fall-silent-together).

## On real machines

[The first run](first-run-of-owners.md) had 31 routes for each owner, as sixteen gateways have at full width. With searches alone its round took 20 ms at p50 and 44 at p99, which is about the rough model's. Two things weren't in the model.

- **The catalog's Begin took 8 ms, and not 1.4.** It is a round trip to the catalog, and the catalog's own to the witnesses. The catalog had one of those under way at a time, so a search also waited for the rest of the last one: 4.6 ms for both, where a round trip took about 2.3.
  Now up to four overlap, once the latest has taken a millisecond. That should save about 1 ms at the median, and more at p99. It has run only on a virtual clock.
- **Pushes took the round to 35 and 93 ms, nearly all of it outside the shards' handlers,** whose median stayed at 0.2 ms. The way to an owner and back doubled too, so the gateways' machines are the likely place. They went from a third busy to a half, and in one reading two of the eight lost 20% and 37% of their time to their hosts.
  A search waits for the slowest owner, and one gateway bypassed 6% of its parts. We couldn't tell that apart from the pushes' own work: in one gateway's profile, compression was 8% and collecting garbage 5%.

## What limits it now

With eight gateways the gap alone keeps the median near 30 ms, and with pushes their two cores are 60% busy, which adds 12 more. Half of a gateway's CPU for a search is now packets, and the calls' own work is about 7 µs each.
So the next steps are sixteen gateways, which halve the gap, and then a shorter gap if their machines have room. One message for all of a departure's searches could save at most that 7 µs, and no packet, so we didn't build it.

On real machines two larger steps remain. The shards could be asked at the catalog's own epoch while the witnesses confirm it, which would hide half of Begin. And an owner on a slow machine could get a shorter range, where now it has all of one or none.
