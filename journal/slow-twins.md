# Parting slow twins

**We had a slow machine trade its shards with a quick one, and reverted that.** It halved the round's p99 in a model, gained nothing that shows on simulated machines, and stalled the import on real ones. So slow pairs of twins are still there.
It was built in 8fecd38b, c22c8531, a726e710, e3720570, cf97df0a and 9c94124d.

## The problem

[On real machines](the-slowest-part.md#why-the-last-call-was-last), four pairs of twins had 63% of the late calls. A gateway gives a slow replica's turns to its twin, and hedges to that twin, so it can't help such a pair. Every wide search needs each of them.

## The options, in a model

The model (e93a6d3f, which the next commit reverts) has the real routers of 15 owners on a virtual clock, and 2,016 shards on 459 machines of one core. Their processors differ twofold, and one in eight loses 10 to 52% of its time in stalls.
It has no catalog, no hop to the owners, no admission and no cost of copying, and a slow machine stays slow. Cells are the round's p50 in ms for the middle one of three sets of machines, and then each set's p99. A p99 is good to about 15%.

| Placement | Replicas moved, of 4,032 | Calls | 300 wide searches a second | The same, with 30% of hosts busy | 1,000 a second | Without a zone |
|---|---|---|---|---|---|---|
| The ring | | 284 | 26; 118, 73, 60 | 36; 111, 115, 103 | 85; 331, 146, 172 | 78; 157, 186, 202 |
| **Trades** | 34 to 70, or 240 with 30% | 284 | **25; 50, 55, 44** | **27; 55, 62, 61** | 51; 147, 130, 180 | 77; 183, 139, 185 |
| Weights in proportion to speed | 2,200 to 3,400 | 436 | 29; 59, 50, 51 | 34; 68, 76, 88 | 51; 144, 111, 86 | 62; 124, 128, 170 |
| Trades, and the slowest 5% emptied | 210 to 410 | 265 | 23; 39, 44, 38 | 26; 52, 56, 46 | 55; 128, 103, 109 | 41; 108, 99, 93 |
| Three replicas, in groups of three machines | Half as much disk and indexing again | 166 | 20; 58, 53, 39 | 24; 107, 104, 86 | 51; 155, 151, 125 | 35; 232, 103, 112 |

At 1,500 a second every placement was overloaded. Weights did best there, with a p99 of 230 to 262 ms, and trades no better than the ring.

**Weights were also built in the leader** (c677a7b5, which the next commit reverts). That divides a slow machine's weight by its slowness, and leaves the rest to balancing. These are three sets of such machines under the real planner, after 80 s:

| | Shards with only slow replicas | Replicas moved | Runs, of 460 at first |
|---|---|---|---|
| At first | 23, 8, 53 | | |
| Weights | 7, 7, 22 | 336, 286, 385 | 554, 564, 572 |
| **Trades** | 0, 0, 4 | 87, 35, 159 | 460 |

Weights move replicas off every slow machine, though most have quick twins, and must move them back when it recovers. A trade leaves the load as even as it was, so nothing has to remember it or undo it.

**Emptying the slowest machines gains most, and wasn't built.** On 99 real machines, five lost over a quarter of the time that they wanted, and each only for half a minute to two minutes of the four that were sampled. By arithmetic, emptying and refilling 5% of the cluster that often moves over 100 replicas a minute, for ever.

## On simulated machines

`spur-lab width machines --per-machine 1` does have lasting slow pairs, and its stand-ins now report their machines' figures. In all but one run its host kept 6 to 12 of 32 cores waiting, and the waits followed that. So only the runs side by side compare, and **they show no gain.** Cells are a search's p50; p99 in ms, for three sets of machines.

| 306 machines and nine gateways at the peak, in turn | First | Second | Third |
|---|---|---|---|
| Without trades | 129; 338 | 105; 290 | 125; 311 |
| With them: the first 17 s, before any | 125; 339 | 127; 485 | 107; 288 |
| The fourth 17 s, after 8, 2 and 7 trades. Stolen time still counted once | 97; 233 | 113; 312 | 94; 243 |

| 150 machines and 150 searches a second, side by side: the fourth 19 s | First | Second | Third | Calls a second |
|---|---|---|---|---|
| The ring | 194; 919 | 132; 349 | 95; 364 | 11,800 to 13,900 |
| Trades | 194; endless | 126; 398 | 92; 267 | 11,900 to 13,400 |
| Weights | 266; endless | 182; 492 | 117; 322 | 17,800 to 18,800 |
| Three replicas | 144; 491 | 90; 375 | 61; 210 | 7,400 to 8,500 |

Where real cores are short, the order is that of the calls. The first set was starved, and gave up 0.4%, 2.3%, 7.1% and none.

| The same at 100 a second, with gateways that lose only 4%: the third 24 s | First | Second | Third, on a calm host |
|---|---|---|---|
| The ring | 80; 251 | 56; 134 | 47; 133 |
| After seven trades, which is all of their budget | 78; 223 | 54; 141 | 46; 132 |

Our guess is that pairs aren't this benchmark's tail. Even its quiet machines and gateways stand still for 20 ms twice a second, which the model's don't. We didn't trace it.

## On real machines

On 459 machines, 19 trades began during the import, several for shards whose slowness was only 1.23 to 1.39 by then. The new replicas copied their twins, and then had to read every pending slice from the store: 13,000 for each process, at about five a second.
So they never served. 151 of 2,016 shards had one serving replica, and 3,500 pushes stayed unpublished for over eight minutes, through restarts of the catalogs and the shards. The cluster was wiped, and measured without trades. **Their effect on searches was never measured there.**

Any move during such a backlog should meet the same slow catch-up. But a trade begins unasked, and so it fed a fault.

## How a trade worked

| Question | Chosen | Not chosen |
|---|---|---|
| What is measured? | Each process times a fixed sort every 2 s, and reads the time that its host withheld. It takes half a minute of those | The time of searches, which `spur weigh` uses, and a gateway's latencies. A caller's private files can slow one shard on both twins, and that shard would be traded for ever |
| Whose word counts? | That of all of a shard's machines, against the median of all. Each must have been 1.4 times as slow, and then over 1.2 for 20 s, or for ten times as long as copying its replicas would take | |
| What moves? | All shards of two processes with the same zone and weight, and twins in the same zones | Only the shared run, which makes the load uneven. A swap with the next in the ring moves half as much, but leaves the slow machine with both twins in one zone |
| Where is it kept? | In the map, as stand-ins whose home is the other process. So the log's format is as it was, and any leader finishes it | The leader's memory, where an election would leave runs broken |
| At what pace? | One replica at a time, the slow shards first. One trade for every 20 processes at once, and as many in five minutes. None while over a tenth of the processes are out, or a restart holds moves | |

Twelve real processes made two trades of eight replicas, with a build that faked their figures. One ran under traffic and took 4.5 s, and the other was finished after a restart of the whole cluster. No search was given up, and `spur verify` found no mismatch.
Their pushes had no backlog.

## Each change alone

| Change | In the model |
|---|---|
| Trades, with stolen time counted once | With 30% of hosts busy, a p99 of 95, 63 and 81 ms, where the ring has about 110 |
| Stolen time counts twice | 52, 65 and 54, for 240 moves in place of 105. Four times gave 58, 55 and 66, for 420 |
| After the trades, a replica's latency is averaged over 128 calls and not 16 | None: 48, 43 and 50 against 44, 43 and 41 |
| A slow replica keeps a 64th of its turns and not an eighth, and loses them sooner | None: 49, 47 and 45, with 5% more calls. At 1,000 a second it was worse: 226, 124 and 211 against 126, 118 and 117 |
| Both of those; both with a lower limit; with a higher one | None, at either rate |

So the router is as it was.

## Wrong guesses

- **We wanted trades to begin in the import,** when replicas are small and no search waits. We counted a move's cost as its copy, and not the pending pushes that it must stage. Neither the model nor the stand-ins have those.
- **We let a machine stay slow down to 1.2,** so that one dip wouldn't restart its spell. Over a figure of half a minute, that let one burst pass for a lasting fault.
- **We expected a better choice of replica to pay once the pairs were gone.** A lone slow machine's calls are already hedged in time.
- **We expected a third replica to end the tail.** It shortens the median and saves 40% of the calls, but a slow replica leaves its turns only to the next, and each machine holds half as much again.
- **We took the median of the sort's times.** One core takes about 240 or 370 µs, evidently as its sibling thread is idle or busy, and the median jumped between them. It is now a trimmed mean.
- On a disk with room for one more replica, balancing took a trade's pause for uneven load, and moved six more. A trade's places are now reserved while either process can take one.

## What a next try needs

1. **No trade while much is pending,** and a way to call off one whose replica doesn't catch up.
2. **A copy that brings its twin's staged pushes.** That would help every move and rebuild.
3. **Evidence that pairs last.** The slow spells on those 99 machines were hardly longer than a trade takes to begin. With full shards, a process would have to be slow for an hour.
4. A benchmark whose tail is pairs, and which charges for copies. A trade copies from the slow machines, and a new uploader sends its whole shard to the store.

No trade helps without a zone, when a slow machine has no twin. A third replica does, and was the only option that gained on simulated machines: 26 to 35% of the median, for half as much disk and indexing again.
