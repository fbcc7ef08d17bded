# Fair refusals

## The problem

A refusal took the files read so far for a fair sample of the rest. But a scan goes in order of rank, and its first files pay costs that later ones don't.
So [affordable pages were refused](bugs/affordable-queries-were-refused.md), and [hopeless ones weren't](bugs/broad-queries-were-never-refused.md).

## Options

| Option | Why not |
|---|---|
| Judge the rate of hits from candidates drawn by id, across all tiers | It can't see a small tier that fills the page. With 400 popular files that don't match, 100 that do and a million more, the sample has none of the 100 |
| Spend the whole limit before refusing | That takes the whole timeout, so the clock always comes first |
| **Go on in order of rank, as far as a third of the limit reaches** | Chosen. It assumes nothing about where the hits lie |

The first two were reasoned about, and not built.

## The design

- A refusal needs the shards that were asked to have got as far as all shards would with a third of the limit. On a sample of 36 in 2,000, the earlier trial of a 32nd is already deeper than that.
- Hits count by the latter half of the work too, so early ones that have stopped coming promise nothing. A trial never needs over half of the limit.
- A shard gives two estimates of the rest. The likely one sizes the next round. The least leaves out the building of a DFA whose states will end, and counts the sample's costliest file once. Only the least refuses, until the limit has really been spent.
- A DFA's states will end if it has never been full, and has at most four for each instruction. At first we asked only the former. Sixteen exponential DFAs hadn't filled after 4 ms, and so passed for one-off costs.
- A machine that is busy may not do a third of the limit in time: ours did 0.33 to 0.5 s of counted work in 0.8 s on two cores. When time or room in the queue runs out, half of the earlier trial is enough, up to an eighth. We first asked for an estimate of eight times the limit too, and a query of 2.4 times then ended with `budget` on a busy machine.
- A first round stops after 50 ms of work that isn't charged, as it would at the clock. The search then goes on behind others, on several cores.

## What it costs

On a cluster of up to a few hundred shards, a refusal takes up to a third of the caller's share, or half with a very small `limit`, where it took a 25th. With the default timeout it comes after 0.2 to 0.8 s.

## What remains

- A cheap page can be refused that lacks only a few hits, if the cluster is [too busy](bugs/refusals-followed-the-clock.md) to reach them in time.
- A sample of shards [can miss a page's hits](bugs/a-sample-of-shards-missed-the-hits.md). Its refusal stands if the cluster is too busy to ask the others.
- Work that isn't charged is never refused. It ends at the deadline, with `budget`.

## Going further before a refusal

At first a page was refused if all its hits came after a third of the limit. We tried two thirds in its place, and all of it. Both failed, for two reasons:

- One constant said both how far a search goes and how much a refusal at the deadline must prove. A busy machine then refused nothing.
- The test's model never gave a hit to an ordinary round, so no fix could have passed it.

Now there are two constants. A search goes on to three quarters while it has time and room. If it runs out of either after the third, it is refused as it would have been there.
The figures under "What it costs" are from before this: see [its page](bugs/late-hits-were-refused.md).
