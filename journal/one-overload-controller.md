# One overload controller

## The problem

At the full width, good answers stopped at 680 searches a second and then sank to 440. The median call waited 23 ms outside its handler and 0.2 ms for a core, and admission saw only waits for cores.
It had two throttles on the rate, and a ramp on the searches in flight. The shards' throttle followed the worst of 504 reports, so one sick machine set everyone's rate.

## The design

`admit/intake.go` has one limit on the searches in flight. A search that began as one of n, and was delayed by d, votes for a limit of n × 200 ms / d. The limit is the median of the last 15 votes.

| Choice | Why | Not chosen |
|---|---|---|
| The delay is the call to the catalog, plus a call's time outside its handler and its disk's wait | It holds every queue, and no work on hidden code | The search's whole time, which would let hidden code decide a 429 |
| A fixed 200 ms | At the full width a calm search takes 50 to 130 ms, and a lost zone raises that for good | A multiple of the least delay seen. That takes a lost zone for load, and creeps up in a long overload. Not built |
| The round's 97th percentile | Slow machines fill first, while the median one idles | The median call, or the slowest |
| The slowest call too, if each of the last 12 to 15 took over 250 ms | On real machines without a zone, one full machine of 84 had no twin, and delayed every search by 200 to 900 ms | Counting it when most are slow. A machine that was only slow by fits then got searches refused |
| Each vote stands alone | Nothing winds up, and the first answers of a surge already show the capacity | Steps up and down, which [swung](bounding-searches.md) |
| At most four times what was in flight | It bounds a surge before any answer, which was the ramp's job | |
| A shard process gives a begun search's next 25 ms four fifths of a full core | The limit keeps the cores full of first rounds, so later ones starved | Adding their wait to the delay. First rounds still filled the cores, and 51 to 399 searches a scene were late |

That model had only wide searches, and [narrow ones hid a full machine](twinless-machines.md).

## The simulation

`admit/model_test.go` plays open-loop traffic through real queues on a virtual clock. Gateways, links, the catalog, shards' cores and disks each queue, and machines stall.

    go test ./internal/cluster/admit -v -run 'Capacity|Surge|Sick|Slowness|AFloodOf'

Each scene lasts 10 s, or 3 s for a surge. The cells count good answers; then those that were admitted and came late.

| Scene | Before | After |
|---|---|---|
| Three times the capacity of 700 a second, through 15 gateways: their cores | 7,211; 0 | 7,272; 0 |
| The network | 509; 20,509 | 7,272; 0 |
| The catalog | 1,052; 19,966 | 7,295; 0 |
| The shards' cores | 7,451; 0 | 7,281; 0 |
| Their disks | 1,052; 19,966 | 7,306; 0 |
| Uneven shards that stall | 7,177; 588 | 7,713; 0 |
| The peak beside a sick machine: searches refused of 4,006 | 1,748 | 0 |
| 50 callers flood on 200 connections: others' 2,020 searches | 535; 62 | 2,020; 0 |
| Pushes flood a catalog that is half full: 2,548 searches | 347; 2,201 | 2,548; 0 |
| Pushes flood shards that are 92% full: searches refused of 4,603 | 992 | 0 |

Each old controller was then switched off alone.

| Off | What moved | Now |
|---|---|---|
| The gateways' throttle | Good answers at their cores fell from 7,211 to 1,884 | Replaced |
| The shards' throttle | Nothing got worse. With a sick machine of four, refusals fell from 2,852 to 0 | Deleted |
| The ramp | A tenfold surge had 1,958 late, and none with it | Replaced |
| The most steps at high priority | Nothing got worse | Deleted |
| The shorter backlog of long steps in a crowd | Nothing | Deleted, and then restored: the manual promised it, and no scene had long steps beside a crowd of ordinary ones |
| Crowd detection | Beside 500 flooders, others' median rose from 3 to 242 ms. But beside 50 it had crowded out the light users themselves | Kept. It spares users who pause |
| Shedding a crowd | A refusal took 500 ms, and not 103 | Kept |
| The wide limit on heavy callers | A lone flooder's good answers fell from 5,264 to 798 | Kept |
| Their window beside light callers | Late searches beside 500 flooders rose from 1 to 43 | Kept |
| Long waiters going first | Five times the peak had 85 refusals, and not 25 | Kept |
| The backlog of long steps | Nothing, in these scenes | Kept, since it is the only bound on a light caller's long work |
| The ceiling on pushes | Good answers beside a flood fell from 2,548 to 35 or fewer | Kept. It also follows the delay and the catalog |

So one controller decides how much the cluster takes. What remains decides whose work that is.

## On simulated machines

    spur-lab width machines bin/spur --repos 600 --mean-files 10 --duration 10s --scenes peak,zone,ramp --ramp 700,1240,2100

These are three runs of each in turn, on 32 cores, before the rule for the slowest call. The host was busy in the first run of 0a06b805.

| | 0a06b805 | With the limit |
|---|---|---|
| The peak: p99, ms | 375, 279, 333 | 300, 287, 275 |
| Of that, in the gateway's queue | 21, 8, 13 | 0.2, 0.2, 0.3 |
| A zone lost: p99 | 467, 492, 499 | 507, 471, 455 |
| 700 a second: given up | None | None, **0.5%,** none |
| 1,240: good answers a second | 149, 811, 848 | 846, 844, 832 |
| 2,100 | 529, 714, 716 | 766, 881, 867 |
| Those that ended with `budget` there | 206, 67, 42 | 6, 0, 0 |

## A flood

`spur-lab scenario weak --phase 8s` ran on 128 shards on two cores, eight clusters at once on a machine of 32. The flood is one user on 200 connections, with weak regexes, large pages and exports.

| Others' p99, as a multiple of the calm one | Runs | Median | Range |
|---|---|---|---|
| Before | 9 | 4.3 | 1.3 to 7.1 |
| With the limit | 6 | 4.7 | 1.3 to 6.6 |
| **And the flood keeps to half of its share** | 9 | 1.8 | 1.2 to 4.7 |
| To 15% of it | 4 | 1.9 | 1.0 to 3.4 |
| To 1% | 4 | 1.8 | 1.5 to 2.7 |

The goal of 1.2 is missed. A flood that gets next to nothing costs as much, though others' median is then as when calm. We guess at its first second, when 16 of its requests have high priority, and at the load generator, which also builds the flood's queries. Neither was tested then.

Later we ran the flood from a program of its own, 7 s into 250 searches a second. **Its first second is the cause.** Others' p99 was 144 to 395 ms there, 46 to 70 afterwards, and 28 to 77 when calm.

| Others' p99 over the flood's 8 s, ms | Runs |
|---|---|
| As it is | 101, 119, 161, 176, 179, 185, 272 |
| A flood also pauses by its use in the last 200 ms | 107, 172, 180, 187 |
| And a caller with over four steps open is heavy once that use passes its share | 86, 93, 150, 163 |
| Or half of its share | 78, 84, 99, 103, 140, 145, 184 |

So much of it is the flood's first 16 requests. The last row is the commit "Judge a new flood by its last 200 ms too", which the next one reverts. It takes priority from callers whom the manual promises it, and its median was still 2.4 times the calm p99, against 3.6.

In two of four runs of the scenario, three times the capacity gave only 63 and 76% of it. The capacity was measured half a minute earlier on a shared host. At 1,700 searches a second, four runs gave 395 to 495 good answers, and 366 to 500 without the poll of wide rounds and the shorter backlog. We didn't find the cause.

## What the fixes since fed33ff0 had cost

    spur-lab width stand-ins bin/spur --duration 8s --repos 600

| p99 with writes, ms | Three runs |
|---|---|
| fed33ff0 | 187, 134, 130 |
| 5d20ddae | 213, 192, 202 |
| Without the ramp | 220, 182, 199 |
| Without the feeders' calls that test each process's reach | 199, 188, 208 |
| **Without the searches for a hint about unsearched folders** (dc9fa1ea), in a separate series | 148, 160, 142 |

We had suspected the ramp, and `lateAfterFor`, which is older than fed33ff0. The cause was that an empty answer with a folder in its path made up to two more wide searches, one after the other. The calls for reach cost about 1,800 packets a second.

## What failed, and what it costs

- **Taking any delay with little in flight for a slow network.** A small cluster's own queue passed for one, and a tenth of its searches came late. With no such rule, a network of 400 ms got 71% refused. Now the delay must also leap.
- **An overload is slower for those who are let in.** With full gateways, the model's median rose from 134 to 347 ms.
- **A crowd of new users keeps high priority for about half a second.** In the model, others' p99 beside it rose from 124 to 377 ms, while their refusals fell from 70 to 12.
- **A machine with no twin that is always over 250 ms slow, at any load, lowers the rate** as a full one does.
- **A least rate of 9 pushes a second for each core,** while searches wait. It broke the promised 25, and ten gateways of four cores would have taken only 360 of the peak's 500. Every scene above passes with 25 too, so it was undone. [No scheduler has both](bugs/pushes-did-not-give-way-on-shards.md) that rate and no refusal.
- **A flood of pushes can hold searches in the gateway,** for up to 270 ms in the model, before the pushes have given way. None is refused or late.
