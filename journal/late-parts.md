# Late parts, and what the gateway can still gain

**A gateway now races a late part only if its owner may be the cause. That removes two thirds of the races, and by itself leaves the stand-ins' p99 as it was.**
Most of that p99 is one collection of garbage in a program of stand-ins, and the goal of half of b65a846a's is missed. This goes on from [the slowest part](the-slowest-part.md).

## Which searches are the slowest

We traced every search and part of `spur-lab width stand-ins --duration 8s --repos 600` at 8b12b132, on 32 cores with nothing else of ours. These are three runs of the phase with writes. The host kept the cores waiting for 1, 2 and 11 s.

| ms: p50; p99 | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| A search, in its gateway | 55; 145 | 74; 209 | 92; 226 |
| It begins | 2; 20 | 2; 32 | 2; 33 |
| The way to an owner and back | 1; 22 | 1; 44 | 2; 48 |
| The wait for a batch | 8; 18 | 8; 21 | 9; 20 |
| A part's median call | 7; 22 | 8; 36 | 9; 39 |
| **A part's slowest call** | **22; 92** | **28; 108** | **35; 126** |
| The round for hits | 50; 127 | 66; 162 | 77; 178 |

| The slowest 2%, of 72 in each run | Among all searches | Among the slowest | The p99 with that step taken out of every search |
|---|---|---|---|
| One round | 72 to 91% | 33, 18, 15 | |
| Then searches for a hint | 2% | 30, 28, 22 | -6%, -10%, -4% |
| A sample first | 2%, 15%, 22% | 6, 26, 34 | 0, -7%, -6% |
| A fetch of lines | 5% | 4, 4, 8 | 0, -1%, 0 |

So all serial steps together are about a sixth of the p99 at most. The rest is one round. On 99 real machines it was the same: the round for hits had a p99 of 152 ms, and the search 181.
Samples beyond 2% are [the round for a cut-off](cheaper-calls.md#a-cut-off-while-the-cores-are-full), which saves a stand-in no work.

## Why that round is slow

Of 40,000 parts whose calls took over 60 ms, the last call took 69 ms at the median, and 6 of them in its handler.

| That call's pair | Share |
|---|---|
| Had both twins in one program | 52% |
| Had a twin elsewhere, whose budget of hedges was spent | 36% |
| Any other | 12% |

Each of the eight programs collects garbage about once a second, and marks for 56 to 68 ms. Every search needs all eight, so by count over a third of the searches meet a collection that no replica can avoid.
With the batch's wait and the beginning, that alone is about 85 ms, before the program has worked off its line. Half of the start's p99 would be 80 on the calmest host.

## Races

On real machines, 85% of the searches over 100 ms fell in 9 of 75 seconds. In the worst, one range's machines got two to three times their usual packets. One gateway raced 360 of its 11,185 parts, and bypassed owners for 518.
A part was raced whenever it was late, unless its owner had twinless machines. So one slow pair had every other gateway ask that whole range again, unbatched. A race that won by luck counted against a sound owner.

Now the gateway first looks at the owner, and the rule for twinless machines is gone. A late part is raced if:

- The owner hasn't been heard for 25 ms, and then leaves a ping unanswered for 10.
- No process has answered the owner since the part began.
- Every call of its last part waited 25 ms. This finds an owner whose way to the shards is slow, and whose way to gateways isn't.

A race against a stalled owner begins up to 10 ms later than it did. A pair that ignores pings for 200 ms is given up by its owner and asked again, where a race would have asked sooner. In a test, that search takes 563 ms for a pair whose way takes 300.

The first version never raced an owner that answered pings and reached no shard, once its part was old. An integration test that we hadn't run showed that, and it was mended.

## Each option alone

Five settings took turns by the second, over six runs of 12 s, for 6,000 to 7,000 searches each. Two of the runs had a noisy host, and their worst seconds decide the p99.

| | p50; p90; p99, ms | The p99 in the first four runs | Races for 100 searches | Kept |
|---|---|---|---|---|
| Every late part is raced | 64; 119; 188 | 165 | 15 | |
| **Only if its owner may be the cause** | 66; 118; 182 | 169 | **5** | Yes |
| And a process with a call 12 ms old leaves its turns for 20 ms | 65; 123; 216 | 149 | 7 | No |
| With a call 25 ms old, for 30 ms | 71; 130; 199 | 172 | 11 | No |
| With a call 25 ms old, for 80 ms | 68; 120; 227 | 153 | 5 | No |

No difference in the waits stands out of the noise. We kept the second row for rules 12 and 21, since it ends work that grew with the overload. Its gain on real machines wasn't measured alone.
With `--fault gateways-stutter`, the p99 was 414 and 311 ms before, and 319 and 362 after.

| Also tried, in one run each | p50; p99, ms |
|---|---|
| The gap of 250 µs for each route, on the calmest host | 58; 156 |
| 120 µs, with 37% more packets | 64; 178 |
| 170 µs | 56; 171 |
| 350 µs | 60; 158 |
| No owner is bypassed or stands aside, on a noisier host | 85; 252 |
| The stand-ins never collect | Spoilt: the host kept the cores waiting for 70 s |

## Beside b65a846a

Both builds ran in turn under b65a846a's `spur-lab`. 34c32895 has the same days' changes to catalogs, placement and admission too. Cells are the p50 and p99 in ms, and then the seconds for which the host kept the cores waiting.

| | b65a846a | 34c32895 |
|---|---|---|
| Stand-ins, with writes | 85; 235 (3), 63; 189 (1), 69; 188 (2) | 56; 150 (0), 56; 155 (1), 62; 194 (2) |
| Stand-ins, searches alone | 46; 240, 34; 100, 36; 99 | 35; 102, 36; 123, 37; 142 |
| 48 real shards, with writes | 82; 600 (257), 14; 163 (74), **8.1; 28** (12) | 27; 406 (143), **7.6; 26** (10), 64; 414 (117) |
| 48 real shards, searches alone | 16; 69, 4.7; 15, 4.4; 12 | 4.5; 13, 4.4; 13, 5.0; 13 |

The stand-ins' median p99 with writes is 0.82 of the start's, and the ranges overlap. With searches alone it was longer in two pairs of three, and we didn't find why.
The 48 shards had `--repos 1000 --duration 8s --processes 4`. Only one run of each build had a calm host, and those two are alike.

## The next gain: fewer connections

With 250 stand-ins, two fifths of a gateway's goroutines belong to gRPC connections that only check whether a shard process can be reached. Each has six, and a collection scans all of their stacks.
We had `reaches` in the feeder call through `Pool.Caller`, which is the searches' own link, and try again every 25 ms. These are three runs of 368e3f59 and of that change, in turn, with `GODEBUG=gctrace=1`. 021e9458 has its code, and the next commit takes that back.

| | 368e3f59 | On the searches' links |
|---|---|---|
| A gateway's last collection: CPU for marking, ms | 224, 214, 152 | **141, 121, 103** |
| Its live heap, MB | 297, 285, 277 | 233, 234, 227 |
| A program of stand-ins: live heap, MB | 119, 109, 111 | 98, 97, 94 |
| With writes: p50; p99, ms | 477; endless, 127; 365, **62; 163** | 280; 889, 183; 492, **47; 142** |
| The host kept the cores waiting for, s | 214, 122, 0.7 | 154, 93, 0.4 |

Only the last pair's waits mean anything. **The change isn't in the code yet,** since it hasn't been through the tests of faults. A failed check would then also mark the searches' link as cut off.

## Considered, and not built

| Option | Why not |
|---|---|
| Encode a request once for all processes | `go test ./internal/cluster/fanout -run - -bench Part` gives 2.5 µs for an empty call and 8 for a full one, of which encoding is 9%. That is under 1% of a gateway, half of whose CPU is packets |
| Ask whether a path is common beside the first round | It hides one narrow search of a hint's two or three, for an eighth more calls to the catalog |
| Begin a hint's wide searches beside the first round | Most searches find something, so by count the shards would do a tenth more work |
| Remember which paths are common | Code that was once public would decide whether there is a round, against rule 13 |
| Send three files' lines from each process, and not two | Fetches are at most 1% of the p99, and the shards' CPU is the capacity |

## Wrong guesses

- **We expected a collection to end sooner once its program's calls went to their twins.** Fewer hedges were denied, and the slowest calls took as long.
- We expected a shorter gap to show in the median. The stand-ins pay about 20 µs for each packet, and lose what the wait saves.

## What stands in the way

1. **The stand-ins' collections,** as above.
2. **The gateways' own.** One marks for 160 to 200 ms about every five seconds. The 38% of searches near one took 93 ms at the median, and the others 73, in one run.
3. **Equal gateways stand aside.** About four searches in ten met an owner that stood aside or was bypassed. We suspect that one collection makes a gateway seem noisy for the second after it.
