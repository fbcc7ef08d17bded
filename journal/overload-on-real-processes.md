# Overload, on real processes

## The problem

The fixes for [surges](bugs/an-overload-gave-budget.md) and for [pushes on busy cores](bugs/pushes-did-not-give-way-on-shards.md) had run only against models, and two marked tests still failed.

## The trial

One `spur up` had 8 shards with twins, and 104 MB of generated code. Both shard processes shared one core, unless a row says otherwise. Other work used the rest of the machine, and each figure is from one run.

`spur-lab load` at six times the capacity showed almost nothing: 3 answers with `budget` among 31,500. It has 225 users there, who soon count as heavy, and it drops what it can't send.
So the runs below sent pairs of common words from 4,000 users, in an open loop. The core does about 400 of those a second, and many need a second round.

| Searches a second | Before | After |
|---|---|---|
| 1,000 | From the second second on, 161 had `budget`, and 196 got their 429 after over 0.6 s | 16 and 18, before the last changes below |
| 4,000 | A 429 took 480 ms. After three seconds, 410 had `budget` | 100 ms, and none |
| 3,000 through 12 gateways, which shared two cores | In the first two seconds, 2,801 failed late, with `budget`, 503 or 429 | 898, and one after that |

| 500 pushers with no pause, beside | Before | After |
|---|---|---|
| 280 searches a second | 126 of 2,193 searches failed | 20 of 2,268 |
| 550, with two cores for the shards | None failed. The median search took 27 to 66 ms, and 4,806 pushes landed in 8 s | None, 9 to 35 ms, and 2,290 |

A light pusher, with another token or only another owner, was never refused in any run. Beside an open loop of 3,000 pushes a second, its slowest push took 2.9 s.

## What was wrong

| Cause | Change |
|---|---|
| A crowd keeps only 32 searches in front, so the shards' wait stays under the intake's 75 ms. The intake set no limit, and so shed nothing | Once one of a crowd has been refused, its line is shed by the rate at which searches really begin |
| When the last light caller had joined the crowd, the window ended, and the limit behind it had grown to 2,048 unused | That limit follows what is in use |
| A second's long rounds were let in, but beside a full front they get a fifth of the core | In a crowd, a twentieth of that |
| Many gateways each admit a surge before any answer tells of it | Searches in flight grow gradually. Slow answers alone only delay a search, by 200 ms, so hidden code decides no 429 |
| Pushes had no ceiling until searches suffered | They always have one beside many searches |

## What failed

- **A ceiling on pushes only once searches wait 5 ms.** On a core that is 85% full, the median wait is less. The first second still let 844 pushes in.
- **A ceiling that rises until first rounds wait.** It only put the flood off by a second. Indexing competes with later rounds, and not with first ones, so it is their wait that must stop the rise.
- **Shedding only while the front is full.** At 4,000 a second everyone is heavy, and the front is empty.

## What no queue can mend

- **Refusing takes a core too.** With all roles on two cores, the gateway got 0.6 of one, and 4,000 requests a second waited up to 18 s to be read. With a core of its own it refused them in time. Likewise, an open loop of 3,000 pushes a second, which ignored `Retry-After`, got a quarter of the searches refused on a gateway with one nearly full core, though pushes were at their least.
- **A surge's first second still has late failures.** Those searches were admitted when nothing was wrong, and their second rounds then found the cores full. [Most could be mended after all](bugs/a-surges-first-seconds-failed-late.md).

## A suspected regression

`spur-lab load` played the peak against five cores, which took under half of its pushes. With these changes, two runs of five had a spell in which some 215 searches failed. Before them, one of five had a spell with 20.
Pushes fared alike, and at 100 pushes a second no search failed in either. So we ran the builds in turn, and forced the spells.

| Searches that failed, in each run | Before these changes | With them | With [the later ones](bugs/a-surges-first-seconds-failed-late.md) |
|---|---|---|---|
| The peak on five cores, for 15 to 30 s | 0, 0, 0, 0, 0 | 0, 0, 0, 1, 0 | 0, 0, 537 |
| The same, while builds and tests shared the cores | 1,945 | 1,428 | |
| 250 searches and 200 pushes a second on three cores. The client is stopped for 2 s, and later six busy loops run for 2 s | 695, 737, 412, 507 | 589, 436, 517, 423 | 440, 467, 565, 495 |

A client that has stood still sends all that fell due at once, and any of the builds then refuses hundreds. In the run with 537, answered searches had waits of up to 4 s, which no gateway allows. So its client had stalled, on cores that other programs were using.
Under the same trigger the changes did no worse, so we take the first result for the shared machine's doing. Its own logs are gone.

One series is left out, since its client was starved throughout and got out under half of its searches. There the old build failed at most 1 in three runs, and the newer ones 0 to 400 in six.

## The lower least rate was undone

The runs above let pushes fall to 8 a second for each core. A second model pointed out that a release has promised 25, so that is the least rate again, and two tests expect it as they did.
The figures weren't taken again. Pushes at that rate can still tip cores that were nearly full.
