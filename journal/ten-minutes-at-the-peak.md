# Ten minutes at the peak

## The question

**What makes the slow spells on real machines?** In [the first runs](first-run-of-owners.md) the peak's p99 was 80 ms in one minute and 261 ms in the next. The candidates are the first checkpoints, the checker and other tenants' use of the cores.

One machine can't tell them apart. At this width its cores are full, so every wait is a wait for a core. It has no other tenants, and its store isn't 14 hosts that 1,008 shards send checkpoints to.

The smallest cluster that has shown a spell is that of the first runs: 1,008 shards in 504 processes, with 8 gateways. It holds the peak for ten minutes, with the checker in two of them. Every machine notes its used and stolen time each second, and the gateways' stages are read every 20 s.

## The answer

**A gateway whose cores are taken by other tenants sets everybody's tail.** This is one run of 42a7b6e1, with `--repos 40000` (3.8 GB, which the pushes more than doubled), signed-in callers and 5% weak regexes.

| Over the ten minutes | p50 | p99 | p99.9 |
|---|---|---|---|
| 281,519 searches, of which 0.03% got 429 | 50 ms | 261 ms | 595 ms |
| A push is acknowledged | 0.41 s | 1.18 s | 1.69 s |
| It is searchable | 0.96 s | 1.79 s | 2.27 s |

| Time stolen from the worst gateway | Spans of 20 s | A page's p99 in the gateways: least, median, most |
|---|---|---|
| Under 20% | 5 | 90, 103, 135 ms |
| 20 to 40% | 13 | 127, 178, 440 ms |
| Over 40% | 12 | 152, 250, 501 ms |

Every wide search waits for every owner: a part took 20 ms at p50 and 99 at p99, and the slowest of the eight 38 and 181. The one gateway whose counters I read bypassed an owner for 10% of its parts, and raced one for under 2%.
Owners had been tested against a steady delay. A machine that stops for tens of milliseconds at a time is quick often enough to keep its ranges.

The other two guesses found no support. The worst spans came before the checker began, and the time inside shards' handlers stayed between 3 and 5 ms at p99 throughout. In every span some shard machine lost about half of its time too, also in those with a p99 of 90 ms, so hedges among replicas do their job. The checker found no broken promise.

## The second question

**Does bypassing an owner that stutters end the spells, and what is left of the tail?** It was built against gateways that a signal stops and wakes. Real stolen time takes single cores, and the machine's packets with them, which one machine can't stage.
The same cluster holds the peak for five minutes, and each gateway's waits are read apart.

**The spells are much smaller, and the goal is still missed.** This is one run of 270 s at 38899b19, on other machines, whose gateways lost less time on the whole.

| | p50 | p99 | p99.9 |
|---|---|---|---|
| 126,293 searches, none given up | 43 ms | 118 ms | 178 ms |
| A push is acknowledged | 0.45 s | 1.34 s | 1.67 s |
| It is searchable | 0.97 s | 1.84 s | 2.18 s |

| Time stolen from the worst gateway | Spans of 20 s | A page's p99 in the gateways |
|---|---|---|
| Under 20% | 9 | 84 to 112 ms |
| 20 to 40% | 3 | 90, 107 and 139 ms |
| Over 40% | 1 | 128 ms |

What is left is the calm path, at p50; p99 in ms: Begin 4; 25, the hop 3; 21, the wait for a departure 4; 19, its calls 10; 41, and so the slowest of eight parts 30; 86. The two busiest gateways, which lost little time, had a p99 about 20 ms above the others'.

The import took 43 s, where it had taken 27. On one gateway a write to the store took 5 s on average, and 1% of pushes got 503. The gateways were under half busy, and so were 12 of the 14 stores.
The load was first started with a start time that had passed, and was ended after some seconds. That isn't in the figures.

## The third question

**Is the import as fast as before, now that writes follow the store's pace?** The slow one came from timeouts inside Garage on 14 hosts, which three hosts on one machine don't show. A short peak on the same cluster also shows whether two faults that the second run revealed are gone: long waits for a departure, and wasted provisional rounds.

**Nearly: it took 29 to 31 s, against 25 to 27** (31bd675b, one run, on machines without AVX-512). No push failed, but Garage logged 1,819 timeouts, against 130 in the first run. So more writes at once gained nothing there.

The peak was held for two minutes, in which no gateway lost over 14% of its time. The wait for a departure is back at 10.5 ms at p99, and 3 of 19,130 provisional rounds were wasted.

| | p50 | p99 | p99.9 |
|---|---|---|---|
| 56,274 searches, none given up | 40 ms | 94 ms | 133 ms |
| A push is acknowledged | 0.40 s | 0.61 s | 0.75 s |
| It is searchable | 0.83 s | 1.13 s | 1.25 s |

That is half the width with a small corpus, on calm machines, so it doesn't show the goal. Nor is it better than the calm minutes of [the first runs](first-run-of-owners.md), which had 35; 80.

## For the next run

- A shard's handler takes 0.2 ms of a search's 40. The rest is four round trips in a row through busy tunnels (the client, Begin, the owner and the shards), and the slowest of many at two levels. Sixteen gateways would halve each one's packets.
- Only about half of the searches began provisionally. A follower served twice as many calls as before, so gateways seem to have moved away from the leader.
- The full width, the large corpus, five times the searches and dead pairs are still untried on real machines.
