# A burst of pushes still failed a few searches, now and then

**Found by** running the review's cases again, after [the first fix](a-burst-of-pushes-took-the-cores.md).

**How it showed.** A gateway on one core took three times the pushes that keep it about half busy. In one run of seven, beside a busy store, 9 of 485 searches got `budget` or 503.
It shows at will if two busy loops share that core, and 300 pushes of 700 kB come each second.

**Causes.** A trace showed about 50 ms of waiting for the core at each of a search's steps.

- With one core, the pushes' share was all of it. The process was then never idle, so each step waited for a time slice of compressing, and for all the requests that had arrived during that.
- Each of the 1,024 pushes that waited renewed its own pin every second. So the further behind a gateway was, the more work it had that no bound covered.

**Fix.** Where a quarter of the cores can't be kept free, a quarter of the time is: after parsing or compressing, the core rests for a third as long, in stretches of at least 5 ms. A search that meets a rest takes its steps without waiting.
A process renews all such pins with one call, of their oldest epochs, which holds the horizons just as the many did.

With the two loops, for 25 s on a busy machine, and about 490 searches in each run:

| | Searches that failed | Median, ms | 99th percentile, ms | Pushes that landed |
|---|---|---|---|---|
| Before, four runs | 13, 5, 9 and 257 | 454, 398, 397, 1,306 | 1,483, 1,179, 1,224, 7,244 | 255, 262, 280, 187 |
| One renewal | 0 | 369 | 876 | 299 |
| That, and the rests, two runs | 0 | 151, 134 | 582, 399 | 464, 516 |

**Tried and left out.** Reading and dropping the bodies of refused pushes took 40% of the core. Reads of 256 KiB in place of 8 brought that to 27%, but anyone could then make each connection hold such a buffer.
Not reading them would give many clients a reset in place of their 429. So a core that is too slow even to refuse what arrives still fails searches.

**Test.** `TestALineOfPushesLeavesAQuarterOfTheCoresIdle`, `TestAPauseOfTheProcessIsNotFollowedByALongRest` and `TestAThousandPinsAreRenewedAsOneOfTheirOldestEpochs`.

**Cost.** A gateway with one core parses and compresses for three quarters of the time, even if nobody searches. One whose cores aren't a multiple of four, from five on, gives pushes one fewer.
