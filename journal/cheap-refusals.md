# Cheap refusals

## The problem

On 2,000 shards, refusing a weak regex took 53% of its caller's share of the timeout. It had taken 4% until [a sample of 36 shards was found to miss hits](bugs/a-sample-of-shards-missed-the-hits.md), and the fix had every shard read a third of the limit.
A model with hits on random shards then showed three more faults:

- A page whose 51 hits lay at 70% of the limit was still refused 78% of the time, since only the sample went so deep.
- A regex with a long literal skips the sample, and took 75%.
- A regex that had found 30 files was refused, and its caller got none of them.

## What any refusal must pay

Take two clusters with the same index, of which one has a page's *n* hits among its false candidates. A search that reads a share *s* of the candidates in reach can't tell them apart with probability (1 − *s*)^*n*.
So no refusal under a third of the limit is certain. But the chance falls quickly if **one hit forbids the refusal**: 13% of the shards miss all of 51 hits once in 1,000. The old round asked for a full page, and so needed every shard.

## Options

The figures are for a page of 50 files with just 51 hits. Work is a part of the limit. Rows marked C are calculated, and the others were run in the model.

| Option | Work | Refused, with hits within a third | With hits at 70% |
|---|---|---|---|
| 36 shards alone (C) | 4% | 40% | 40% or more |
| Then all shards to a third: the last release | 37% | 0 of 2,000 | 1,552 of 2,000 |
| 17% of the shards to a third, and 7% to three quarters | 8% (C) | 1 in 10,000 (C) | 12 of 400 |
| **13% to a third, and as many of them to three quarters as 9% pays for** | 9.0% | 1 of 2,000 | 3 of 2,000 |

With 100 hits the chosen design refused none of 2,000 at either depth, and the last release 955 of the late ones.
A share of the blobs on every shard, as the probe of a busy cluster takes, would have the same odds. It wasn't built: it calls every process, and its work is lost if the search goes on.

## What failed

The third row was built first. On real shards it took 17%, and not 8%. That test's query has 16 regexes, so one file takes about 90 ms, and a scan always finishes its file. Its 700 bytes are also charged on each shard that is asked.
Two changes brought it to 9.8%, and they were measured only together:

- The survey leaves out the sample's shards. Those resumed in scans of their own, and each overran by a file.
- The first step is smaller, and the second gets only what is left. For that query the second step is thus 36 shards, no more than the last release took so deep.

At first the survey's work counted towards the three quarters after which a page is cut short. The other shards then stopped at 66%, and a page at 70% gave 7 files.

## Results

| Work of one answer, as a part of the limit | Before | After |
|---|---|---|
| `TestARefusalComesFromASampleOfShards`, on 2,000 real shards | 53% | 9.8% |
| In the model: 65, 128, 500 and 2,000 shards | 56, 45, 36 and 37% | 8.7, 9.2, 9.2 and 9.0% |
| A regex that skips the sample | 75% | 12% |
| A `limit` of 20; of 10 | 42%; 51% | 11%; 19% |
| A `limit` of 1 | 8%, where the clock ended the sample | **48%** |
| A regex with 30 hits | 37%, and refused | **79%**, and all 30 with `budget` |
| Up to 64 shards | 75% | 75% |

The real test once also demanded that under 40 shards be asked. That can't come back, since it is the very fault that was found. It now allows a sixth of the shards, and a tenth of the work.

## The scenario

`spur-lab scenario weak` ran on 128 shards and two cores, as [the manual](../docs/performance/scale-failures.md#weak-regexes) says, six times each on 00e5db997 and its parent, alternately.
Its hopeless regex had stopped being one: the index's shapes answer it in 20 ms. The last three pairs of runs have a regex that is refused.

| | Before | After |
|---|---|---|
| That refusal, ms | 569, 607, 617 | 147, 129, 127 |
| Others' p99 beside 5% weak regexes | 1.6, 2.8, 2.7, 1.5, 1.4, 2.3x | 1.1, 1.8, 2.1, 2.6, 1.7, 2.0x |
| Others' p99 beside a flood | 2.3, 2.7, 2.1, 1.8, 2.1, 2.0x | 1.6, 2.2, 2.2, 2.2, 2.6, 2.1x |
| Capacity, searches a second | 601, 518, 505, 470, 472, 437 | 641, 510, 514, 524, 519, 474 |
| Good answers a second in overload | 594, 533, 490, 466, 537, 484 | 519, 488, 495, 479, 470, 511 |
| Good answers in overload, of that capacity | 99, 103, 97, 99, 114, 111% | 81, 96, 96, 91, 91, 108% |

Others' waits didn't change beyond the noise, since no query of that traffic was refused as too broad. The last row is lower in every pair, partly because the capacity was measured higher. We didn't find a cause in the change.

## Work on private files

A round's budget grows to the last round's uncharged work, so that such work is repeated in few rounds. That could carry a search past three quarters of the limit, to hits that it would otherwise not have reached. So private files could turn a refusal into an answer.
That growth now ends where the verdict falls. `TestWorkOnUnreadableFilesChangesNoRefusal` fails without the cap.

## What remains

- A weak regex with a few hits takes up to 84% of the limit. Stopping it at a third would halve that, but would cut short the affordable pages whose hits come late.
- A narrow cluster still reads three quarters. It has too few shards for a survey, and would need a share of the blobs.
- A narrow cluster that is too busy still refuses on [a probe](bugs/refusals-followed-the-clock.md), which is wrong about once in 60 times.
