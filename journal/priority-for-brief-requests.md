# Priority for brief requests

## The problem

[Shares](one-measure-of-cost.md) didn't stop a flood. With one user on 200 connections, others' p99 was 23 times the calm one or worse, and 1% to 4% of their searches were refused.
Of a slow bystander's 480 ms, 246 were in a shard process before its request began, and only 2 in waiting for a turn. There were three causes.

- Downloads never learnt a token's user, so one user's 200 tokens were 200 callers.
- A flood's requests were admitted together at a low estimate, and each got the allowance. A 250-way alternation reserves 25 ms and uses 230.
- Whoever was over their share waited, and that was mostly busy honest users.

In a calm cluster, too, a search shared its core with merges for 20 to 40 ms at a stretch.

## The design

[The policy](../docs/limits.md#shares) is priority in the shard process, and a mark from the gateway that says who doesn't get it.

| Choice | Why |
|---|---|
| A request in front is only counted, and never queued | A queue costs a hand-over between threads, and a request that waits for the disk would hold its place. |
| Other work is owed a fifth of each 20 ms, less what it had on free cores | A fixed share would take cores from searches even when there is idle time to be had. |
| Lanes with weights, and owners within a lane | With one queue of owners, a flood from 16 callers would leave staging a 17th. |
| A turn that hasn't yielded for 2 ms stops blocking others | On one core, a merge's `fsync` would otherwise hold up staging and every longer search. |
| Overload is the wait of a byte through a pipe | Most of a request's wait is before it is read, so it can't time that itself. The gateway's own run queue was long after every fan-out, and while it parsed a push. |
| The thread is yielded only within a second of a request in front, and not in time that is owed | A yield gives way to every process on the machine, so on a busy one it could starve indexing. |

## One thread or three

One shard process on one core of an idle AMD EPYC VM, with 8 shards and 170 MB. For 15 s it got 150 searches and 100 pushes a second, and 2% weak regexes, which is more than the core can do:
pushes were searchable in 10 to 23 s at p99 in every variant. These are medians and ranges of six runs, side by side. c4c7a15 has all the variants.

| | Search p50, ms | p99, ms |
|---|---|---|
| Turns of 1 ms, with no priority | 38 (21 to 61) | 666 (425 to endless) |
| **Three threads, and a yield** | 5.9 (4.1 to 8.7) | 367 (193 to 485) |
| Three threads, no yield | 7.5 (5.6 to 10.7) | 359 (266 to 557) |
| One thread, a yield and a poll of the network | 7.8 (5.6 to 13.3) | 278 (226 to 482) |
| One thread and a poll | 8.5 (5.2 to 11.5) | 322 (138 to 444) |

Three threads with a yield had the best p50 in every run. One thread had the better p99, within the noise, and took 8% less CPU. We kept three, since on a shard larger than memory
a read that blocks the only thread stops every search. That case wasn't measured. With spare threads one is always waiting for the network, so the poll went too.

Up to 7 answers of 2,770 were called wrong in these runs, with and without priority. We didn't keep them. The load of that commit called an answer wrong if an embargo withheld
a repository from a new member of its team, which happens when shards lag this far. No later run had one.

## Who is heavy

These rules are replaced by [pressure](pressure.md).

Each column is `spur-lab scenario` on 8 cores, set up as in [the later runs](scenarios-before-d26cf91.md#weak-regexes-and-overload), with phases of 3 to 5 s. Each has the changes before it, and other work landed between them.

| | 9dd48c6, 2 or 3 runs | 472f014, 1 or 2 | 3440c17, 3 | 4075282, 3 |
|---|---|---|---|---|
| Heavy means | 16 at once, or over a share that shrinks in overload | and stays so while it presses on; 64 addresses at once | and the share shrinks in a crowd of 64 callers | of 64 users |
| The window | 8 | 8 | 8 less those in front | 8 again in overload |
| p99 in one user's flood | 4.8x, 9.9x | | 1.4x, 1.9x, 4.2x | 1.3x, 1.6x, 1.8x |
| Good answers a second at 3x | 2,454, 2,671 | | 1,865 to 2,027 | 2,097 to 2,295 |
| Refused at saturation | none | | 3.6% to 4.6% | 2.9% to 3.8% |
| Four callers, most over fewest | 2.2x to 2.8x | 1.9x, 2.2x | 1.14x to 1.20x | 1.15x to 1.21x |
| 200 users: light users' p50, ms | 64, 69 | 74 | 16 to 24 | 14 to 19 |
| 2,000 addresses: their searches refused | 64%, 89% | none | 0.6% to 15% | 0 to 4.4% |

- **The window's size decides a flood's p99.** After the first 1.5 s, the p99 of each half second was 31 to 123 ms with a window of 8, 22 to 68 with 4, and 18 to 57 with 2. The calm one is about 20.
  Heavy steps also run in the gateway, which has no priority: writing exports was 27% of its CPU. So the window gives up a place for each search that is usually in front.
- **Least served first favours a crowd.** 2,000 new addresses have used less than any real user, and one that is refused is never charged. So addresses are counted together.
- **Being held back lowers a caller's use,** so a flood swung between front and behind. It now stays until it pauses. The price is the refusals at saturation, where we think that the busiest user's requests come to hold most of the clients.
- **A narrow window from the first request would refuse searches behind a slow gateway,** where 200 are in flight and the shards are idle. So it holds only while light callers really search.
- We blamed the unfairness among four callers on that swing, and were wrong. In the shard a new owner started 100 ms ahead, and whoever was served first ran out of requests and was new again.

## Why a prototype lost 40%

A prototype polled the network at every yield, and gave each heavy caller 4 steps. Four heavy callers together got 40% fewer answers. We put each back into 3440c17, for one run of 3 s.

| | Answers a second |
|---|---|
| Neither, in three runs of 5 s | 2,248 to 2,269 |
| 4 steps each | 1,938 |
| A yield and a poll every 150 µs, always | 1,402 |

So the poll alone costs 38%. With spare threads, each probably wakes two of them.

## What is still wrong

- We wanted less code. The queue and the scheduler were about 890 lines, and this made them about 1,290.
- The gateway has no priority of its own.
- A request in front that times out on a process which answers pings counts that shard as missing, unless the cluster is overloaded. Otherwise one process with a stuck disk would get every search refused.
- A count's trial could shrink until it read no file, which made an exact count look free. It now grows until it has read eight. That is tested on a model of the shards, and wasn't timed on real ones.
