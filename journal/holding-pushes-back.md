# Holding pushes back only when it helps

## The problem

[The budget for pushes](one-budget-for-pushes.md) ended the collapses, and [delayed pushes that there was room for](main-job-since-d26cf91.md). It also let a gateway shed searches 0.7 s into an overload, whatever its pushes still took.

A counter of what the line waits for told the two suspects apart. With 12 shards on five cores and 130 pushes a second, the slowest 1% were acknowledged in 6.9 s. The line had stood for 9.5 s for the shards, and for 0.01 s for searches.
On a gateway with one full core it was the other one.

## The shards' bound

The bound was what had been published in the last 3 s. That has two faults, which `TestPushesThatShardsKeepUpWithAreNotHeldBack` shows: the old rule makes a push wait 16.6 s there, and the new one under 0.25 s.

- **It took the load for the capacity.** From a standstill only 140 pushes could be pending, and the rate then grew once for each trip through the shards. Every benchmark starts so.
- **It allowed two seconds of lag.** Shards that keep up, but 2.7 s behind, were slowed without end, since a smaller backlog publishes less in a window.

Their speed is now what they have published since the oldest pending push, and the backlog may be five seconds of that.

Three runs of each, in turn, on an idle machine. The cluster had 48 shards on 12 cores, and got 300 searches a second for 15 s. Its shards fell behind at both rates.

| Pushes a second | Commit | Acknowledged p50, s | p99 | Searchable p50, s | p99 |
|---|---|---|---|---|---|
| 350 | d26cf91 | 0.8 to 1.1 | 1.6 to 2.1 | 6.1 to 9.3 | 8.0 to 10.3 |
| | d0d86e69 | 0.11 | **3.1 to 3.8** | 3.3 to 3.4 | 5.5 to 6.8 |
| 500 | d26cf91 | 1.1 to 1.5 | 2.5 to 2.9 | 8.4 to 11.8 | 9.9 to 13.8 |
| | d0d86e69 | 0.11 to 0.14 | **5.8 to 8.1** | 3.2 to 4.6 | 8.2 to 11.6 |

Past capacity someone must wait. d26cf91 delays every push a little, and lets the lag grow. Now the busiest owners wait in line, and the lag stays put.

**The price.** While a flood's line drains on four cores, a person's push is searchable in 4.0 to 4.4 s. It was 2.5 s, and the aim is 2.

| Option for that | Why not |
|---|---|
| Keep 3 s | It is the second fault above |
| Shrink the bound once it has held for a while, or while the line is long | Shards whose own lag is over the smaller bound would then never get out of it. Not built |
| Stage a light owner's push first | It would work, since that lag is all queueing. But pushes share a slice, and reports count on staging in order. [Built later, and taken back](#a-persons-push-in-a-backlog) |

## Searches

Turns had been spaced by a quarter of the last search's wait past 10 ms, so a wait of 20 ms allowed 400 pushes a second. Pushes now have a ceiling that follows the median wait, and the intake sheds no search until that ceiling is at its least.
The least is 25 a second for each core, so pushes aren't starved when it is other processes that have the machine. A large push takes a turn for each chunk.

A one-core gateway got 400 searches and 1,500 pushes a second for 10 s, on an idle machine:

| | Pushes a second | Search p99, ms |
|---|---|---|
| d26cf91, nine runs | 1,414 to 1,477 in six; 536 to 829, and a collapse, in three | 109 to 144 in those six |
| Spaced turns, as recorded earlier | 857 to 1,078 | 222 to 306 |
| A ceiling that falls after one long step of 0.1 s, three runs | 581, 1,060, 1,418 | 102 to 205 |
| **After three in a row,** three runs | 1,455 to 1,473 | 74 to 89 |
| The same, from 30 ms and not 20 | 1,420 to 1,472 | 87 to 125 |

**The wrong guess** was that a step's median would hide a garbage collection. One lasts 60 to 180 ms there, so it halved the ceiling, the line grew, and the next collection had more stacks to scan.

**[Explained later](#refusals-that-filled-a-core).** At 3,000 pushes a second, one run of three refused or cut short 39% of the flood's searches. The other two failed none, at 731 and 988 pushes a second. The client then has 10,000 requests open on three cores.
On another machine the same failure came with a client that stalled and then sent its searches in a burst, while the gateway's core was three quarters busy. With more cores for the client, one run of this design failed none at 936 pushes a second, and two of 1b70382 none at 909 and 1,017.

## Refusals that filled a core

At 3,000 pushes a second, a one-core gateway's places are full within a second. In a profile of the next five, it accepted as few as 30 pushes a second, and its core was still full.
Each 429 closed its connection, so accepting, answering and closing took about two fifths of the core, and no ceiling on pushes held that back. The intake then shed searches. Two things changed:

- A busy refusal keeps its connection, once the rest of its body has been dropped.
- The pushes' ceiling no longer rises while searches are held back. It had risen by 20% a step, and theirs by 3%, so pushes took the room that shedding had made.

Before these, one run in three failed searches on idle cores, both at 42a7b6e1 (34%) and at fa35a8a8 (11%). With them, two runs of dfbf0b78 failed none, at 1,118 and 1,224 pushes a second and a search p99 of 202 and 276 ms. One of 42a7b6e1 beside them gave 837, and 485 ms. That is too few to show the failure gone.
**They are not enough** on a busy machine, whose core is nearly full before the flood: three runs with both failed 7 to 35%.

## A person's push in a backlog

We had a shard process stage first the pushes of owners who have no other waiting there. The first version (bfb6306f) only let their slices pass the line for the lane, and 5 s after a flood a person's push still took 0.7 s, 3.7 s, or longer than the phase.
Timing each slice showed that the backlog lay inside the lane: 40 slices of ten pushes each took turns on two cores. So the second (9c2652fe) also staged the others' pushes last in their slice, and only a few at once.

**Both were reverted.** In three runs on idle cores, a person's slowest push during the flood took 4.9 to 6.9 s, against 5.6 and 7.0 in two of 42a7b6e1. And the line then drained at 107 to 146 pushes a second, against 159 and 164.
A flood has so many owners that its pushes probably pass for a person's too often. The gateway knows better who is crowded, but would have to say so in the log. The goal of 2 s was still missed.

## A short backlog in a flood

The five seconds of backlog spare pushes a wait when shards stall. In a flood they wait in line anyway, so the backlog only delays those that pass the line.
A gateway whose line has stood for a second now goes by a second rate. Its window is 1.3 s more than the best second's lag of the last 30. So shards whose own lag is long still get out of it, which was the objection above. Each shard adds 4 ms, which came after the runs below, so that a wide cluster's import keeps its five seconds.
An owner that is new in line also has its first turn ahead of the flood's 300, a round of which had taken over 5 s. Both rows below have that, and it wasn't timed alone.

Each row is six runs of `test/floods/run … cluster`, two at a time on an idle machine:

| | A person's push is searchable 5 to 10 s after the flood: median; worst | During it, at worst | Search p99 during it | Pushes acknowledged in 25 s |
|---|---|---|---|---|
| One rate | 1.4 to 5.2 s; 4.0 to 5.2 s | 6.2 to 11.8 s | 109 to 253 ms | 2,953 to 4,216 |
| **Two** | 0.2 to 0.4 s; 0.4 to 5.1 s | 1.5 to 6.2 s | 96 to 192 ms | 3,087 to 3,752 |

The first row's medians are mostly of one push, since the five people were all still waiting. Its count includes about four seconds of pushes that weren't yet searchable.
**The worst push met the goal of 2 s in only two runs of six.** We suspect the push that has to index a full buffer for all the others, and didn't confirm that. In a flood of minutes the best lag has queueing in it too, so the window creeps up by 0.3 s every 30.

## A returning twin

After a shard process lost its disk, pushes had been searchable in 5.6 s at p99: its first replica to catch up was waited for, while the others' restores had the cores. A process that has been down, or has had no replica, now gets a hindered twin's half second until each replica has caught up once.
Only the simulation shows the gain. On a smaller cluster, the same fault cost 1.7 s before the change.
A fixed probation of some seconds would have left a twin behind that had caught up, and so made the next fault cost a shard.

## The last runs

The floods of bb76cea6 in [the manual](../docs/performance/pushes.md#floods) shared one machine, whose host held its cores back for 83 and 174 s in all. A third run, with 293 s, didn't end in its time, and gave nothing.
So they can't be compared with the 1,455 to 1,473 pushes a second that a one-core gateway took alone. Offered 3,000, one run of 62f725cb took 1,481 and failed no search.
Beside them, loading 3,000 repositories into 16 shards on six cores took 24.3 to 29.4 s with one rate, and 24.5 to 29.2 with two, in four alternate runs.
