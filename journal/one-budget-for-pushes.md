# One budget for pushes, and back-pressure

## The problem

A gateway of d26cf91 let 1,024 pushes work at once whatever its cores, and told the rest to come back in a second. Past its capacity the retries took the core, so it stayed collapsed after the flood.
Shards delayed each push by up to 5 s, in parallel, which doesn't slow an open loop at all. Thirteen limiters guarded memory, each added for one bug.

`spur-lab scenario push-flood` shows both faults. [The manual](../docs/performance/pushes.md#floods) has the figures from before and after.

## The gateway

Each row below is one run on a shared Xeon, with the gateway on one core. It got 400 cheap searches a second, and 400 pushes of five real files, which rose to 1,600 for 10 s.
The client sent prepared bodies and obeyed `Retry-After`. Ranges are over the four periods of 5 s from the flood's start. The machine's speed drifted by a third, so only large differences count.

| | Pushes/s | Search p50, ms | Searches failed, of 8,000 |
|---|---|---|---|
| d26cf91 | 549, falling to 108 | 58 to 438 | 391 |
| A fair line of unread pushes, with booked retries | 652 to 835 | 45 to 56 | 0 |
| And work waits until the process is idle | 627 to 829 | 25 to 28 | 0 |
| The same, once gateways bounded their intake of searches | 532 to 772 | 27 to 65 | 1,048 |
| And turns are spaced while searches wait (two runs) | 631 to 1,088 | 13 to 198 | 1,076; 0 |
| And that bound waits 0.7 s for pushes to give way (two runs) | 892 to 1,289, until drained | 13 to 24 | 0; 0 |
| And a push keeps its turn while it waits for a core | 724 to 1,007 | 21 to 23 | 0 |

**Booked retries.** A `Retry-After` that follows the wait in line is a second or two, so 12,000 refused clients would come back 5,000 times a second. Each refusal therefore books the next free moment, at the pace at which pushes end.

**Idleness.** Go has no priorities, and looks at the network only every 10 ms while it has anything to run. A byte through a pipe comes back when it has nothing. That replaced resting for a quarter of the time.

**Memory.** One rule replaced the reservations, the overdraft and the half shares: grant any request while the others hold less than the pool. The last to be granted can always go on, so asking in steps can't deadlock.
There are still four pools of it, since small pushes must wait for neither slow clients nor large ones. A push that turns out to be large gives everything back, and is read again from its start.

| Option | Why not |
|---|---|
| Spool every large body to disk, and reserve once | A push may have 80 GiB, and would no longer be parsed while it uploads. It wasn't built |
| A fixed number at work, from the header to the answer | Most of that time is waiting for the store, so the number says nothing of the cores. Slow uploads keep their places |
| Every body over 64 KiB arrives on disk | Built first. It made and removed a temporary file again and again, so spare memory comes first now |

## The shards

The catalog tells gateways a rate, from the backlog and from what was published in the last 3 s. A fixed bound would be minutes on one core, and nothing on a thousand.
Dividing the rate among gateways would starve one that has all the load, so each may use all of it. Replicas report a watermark with exceptions, whose gain alone wasn't measured.

## Wrong guesses

- A turn ended after 100 ms, so that a slow client couldn't keep it. Pushes that waited for a core lost theirs too, so they piled up behind the line, where nothing is fair, and a person's push took a second. Such a push now keeps its turn.
- A flood across hundreds of owners took all its token's places, and a person's push got 429 in two runs of three. Some places are now kept for owners with no push open. The manual's figures are from before these two fixes.
- A zstd client that stopped within its header held a window of the small pushes' memory. A second model that checked the promises found that.

## What was missed

[A later entry](holding-pushes-back.md) replaces the spacing of turns and the bound on the backlog.

- Just under a gateway's capacity, d26cf91 took all of 1,500 pushes a second in four runs of six, with a search p99 of 119 to 143 ms. It collapsed in the other two. Now it takes about 1,050, with a p99 of 222 to 306 ms.
  A line costs connections, and each collection of the larger heap takes 60 to 180 ms of the only core.
- Owners take turns, so a bot that pushes to 400 owners delays a person's push by 400 turns, unless it has a token of its own.
- In the slowest of three runs, an accepted push took 6.7 s to be searchable during the flood on 4 cores. While the line is still draining it takes about 2.5 s, where the aim was 2.
