# When the shards' cores are full

This goes on from [bounding searches](bounding-searches.md), which was about the gateways' cores.

## The problem

A gateway held callers back only once it had a crowd of searches open, which is up to 256. Among 32 gateways none ever has, even if every search takes its whole timeout.
We found that by arithmetic, for five times the peak. Eight real shard processes on one core, behind twelve gateways, then showed it.

| Offered, a second, where about 250 fit | 400 | 800 |
|---|---|---|
| Good answers a second before | 45, nearly all at first | 14 |
| With an intake that follows the median process's wait (c10f29e9) | 227 | 230 |

**That wasn't enough on real machines.** With 504 processes and 16 gateways, both 1,100 and 2,000 searches a second gave 5% good answers. At 500 the shards' machines had been a third busy, so the lower rate should have fitted.
Our test had put all processes on one core, so they were equally slow. Real machines differ, the slowest pair fills first, and then the cluster made its own work:

| What happened at 1,100 a second | Why | Now |
|---|---|---|
| Each gateway bypassed 12 to 15 of the other 15, and first calls rose by a third | An owner that waited for one slow pair had delivered nothing, so it counted as stuck | A ping's answer says when a process last answered that owner |
| They stayed bypassed | We think that trials lacked some shard, and so counted as undelivered | Any answered shard makes it only late |
| A fifth of calls were hedged, and many answers lacked shards that were only busy | A ping waits in a full process's line too, so it looked silent | Silence proves nothing for four times the longest wait that a wide round has lately reported |
| | Twins that were both slow hedged to each other | They are late only by their own usual time |
| The intake never closed | The median call waited 68 ms, and one in ten 368 | It follows the busiest twentieth, and the busiest process with a wider margin |
| Gateways were 90% busy, and their own bound stayed at its least | That was 120 a second for each, though each works on all searches | All together have at most 800 |

A process also no longer begins a call that was cancelled while it waited, and an owner holds four times the parts before it refuses one.

## The gain

These changes weren't timed apart. The test is `spur up --gateways 8 --nodes 144 --shards 288` with `spur-lab corpus load --repos 8000`, on an idle machine. `taskset` deals the pairs of twins out to four sets of four cores, as 6 to 5 to 4 to 3.
`spur-lab load --weak 0.05 --pushes 10` then offers each rate for 12 s, once.

| Offered, a second, where nearly 500 fit | 400 | 600 | 900 | 1,500 |
|---|---|---|---|---|
| 483bcdae: good answers a second | All | | 45, and none after 2 s | |
| 271dec19 | All but 0.23% | 419 | 291 | 263 |
| Of those that it admitted, ended with `budget` | 0 | 1% | 4% | 3% |

No answer then lacked a shard, where a quarter had, and hedges fell from 29% of the calls to 9%. The refusals at 400 came in a slow spell, of a kind that the old build sat out with waits of up to 0.7 s.

The rate swung between 200 and 490, about every 4 s, since a wait is heard half a second late. So the ceiling for shards now falls by the tenth root of the excess, and not the third (3782b857).
In a model with that lag, which isn't kept, the good answers at those three overloads rose from 484, 450 and 406 a second to 517, 482 and 483. A slower rise, or a ceiling no lower than the recent rate, gained about as much.

## Five times the searches, on stand-ins

`spur-lab width stand-ins --gateways 4 --gateway-cores 3 --processes 200 --shards 400 --searches 2000 --pushes 62 --repos 300 --duration 8s` gives an owner the calls that it has at full width. Each row is one run on a shared machine, with the writes.

| | Good answers a second | p50; p99, ms |
|---|---|---|
| Stand-ins report only the line that they model | 17 | Endless |
| They add the wait for their program's cores, as real processes do | 2,000 | 57; 200 |
| The same, offered 3,500 | 1,486 | |

The second row also had four more cores, so it doesn't show that the report was the cause. An earlier run on an idle machine collapsed like the first, with both threads of each stand-ins' program full.

## Pairs that wake

On real machines, pairs that had been stopped for 15 s gave a p99 of 907 ms in the second after they woke. Every search had gone on calling them, so they likely woke to a long line. A pair that is given up now gets only pings.
One machine didn't show that second, at 30 searches a second, so the cause isn't proved.

## Tried, and left out

| Tried | Result |
|---|---|
| Each gateway notes which processes say that they are busy | Only an owner hears that. A gateway that raced its part still called the pair missing, which the test showed |
| Refusing once any one process waits 100 ms | On a busy machine the rate sat at its least. One sick pair could then have most searches refused, where they would only have been slow |

## What is left

- The signal doesn't say whose work fills the shards' cores. If pushes or other programs do, the cluster is held to as few as 60 searches a second.
- An overload that shows in no process's wait isn't shed. A full network would be one.
- A surge is admitted for at least 300 ms, so that one stall refuses nobody. Its first seconds still have answers that end with `budget`.
- A query that needs more than its allowance gets little of a full core, so such queries are cut short most.
