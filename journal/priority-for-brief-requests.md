# Priority for brief requests

## The problem

[Shares](one-measure-of-cost.md) didn't stop a flood. With one user on 200 connections, others' p99 was 23 times the calm one or worse, and 1% to 4% of their searches were refused.
Of a slow bystander's 480 ms, 246 were in a shard process before its request began, and only 2 in waiting for a turn. There were three causes.

- Downloads never learnt a token's user, so one user's 200 tokens were 200 callers.
- A flood's requests were admitted together at a low estimate, and each got the allowance. A 250-way alternation reserves 25 ms and uses 230.
- Whoever was over their share waited, and that was mostly busy honest users.

In a calm cluster, too, a search shared its core with merges for 20 to 40 ms at a stretch.

## The design

[The policy](../docs/architecture.md#costly-searches) is priority in the shard process, and a mark from the gateway that says who doesn't get it.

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

