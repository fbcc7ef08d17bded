# Tests that fail now and then

## The problem

Run after run of CI failed, each in another rare way. We took the cause to be a busy machine, and that was
about half right. Several were races that any machine can lose, and three were faults of Spur's own.

## How they were looked for

All on a 32-vCPU AMD EPYC VM that other work shared, at load averages of 25 to 190.

| Runs | What failed |
|---|---|
| The whole suite once on 6 cores, with 5 packages and 16 tests of each at once. That is about twice as crowded as CI | 6 tests |
| The whole suite once on 2 cores, in 52 minutes | 4 tests, 2 of them new |
| Each test of the concurrent packages under `internal`, alone, for 4 s or 400 times: 469 tests, 77,000 runs | 1 test |
| The same for all of those packages with `-race -short`, for 5 s: 714 tests, 113,000 runs | None |
| The same for the packages that had changed meanwhile, for 3 s: 221 tests, 50,000 runs | 1 test, which was five minutes old |
| Each of 16 fuzz targets, with ten times CI's inputs | None |
| After the fixes: `web`, `recovery`, `repair`, `supervise`, `damage`, `etcd` and `monitoring` three times on 4 cores; `faults` once on 4; `api` and `cost` once on 2 | None |
| Reading about half of `test`, and every use of the clock, a port or an unseeded source in any test | 3 hazards |

Repeating one test is by far the cheapest: a race that is lost once in 20 shows in a second. Crowding finds the assumptions about time.
Three clean runs say little of a test that fails once in 50, so the packages that start processes may well hide more.

## The causes

**Spur was wrong.**

| Test | Cause | Fix |
|---|---|---|
| A backup finds checkpoints damaged | A backup gave up on damage only if two passes lacked the same checkpoint. If a pass outlasted the time between checkpoints, as it would on any large cluster, each had another one with the same bad file. It started over for ever, and never told the cluster | Compare the files |
| A power cut at any step | For the hint about binary files, a `path:` under two `NOT`s was counted only if another qualifier had a list | It is never counted |
| A slow gateway refuses nothing, after admission was rewritten (2 of 14 on idle cores) | The window took 380 ms to open for a burst of 200, whose patience is little more | While no shard reports, it opens three times as fast. The test then passed 16 of 16. The floods weren't timed again |

The second had fixed seeds, and still asked other queries in each run. The simulated disk drew from the history's source once for each
unsynced block, in the order of a map. It now takes one number, and two runs of the random histories end in the same states.

**The test asked for what Garage doesn't give.** In the store's contract test, an object was readable after its DELETE. We suspected
tombstones, clocks or a late DELETE. But only the names that `Put` returned had been read as absent, and the listing also held the copies of
hedges that were cancelled. Such a PUT may reach one host of three. A listing that asks that host shows it. A DELETE that asks the other two
finds nothing and, in Garage's source, then writes no marker. `BenchmarkDeletingCutOffPuts` brings it on, here in four runs on 2 cores:

| The PUT was | Listed and deleted | Readable afterwards |
|---|---|---|
| answered | 4,124 | 0 |
| cut off | 940 | 28 |

Nothing names such a copy, and the collector lists the store again and again. The test now does that too, and is as strict as before for answered names.

**The test took time for granted.**

| Test | Cause | Fix |
|---|---|---|
| Three that compare answers with a timeout of 1 ms | Shards stop after 200 ms, and say so. One failed in 6 of 10 crowded runs | Ask again only after an answer that was both late and different. It then passed 16 of 16 |
| A cheap search during a flood | The cluster was told of 8 cores. On 2 it failed 8 times of 8, with searches of 810 ms. Told of 2, the slowest takes 30 ms | Tell it the truth, and run the package alone |
| A slow gateway refuses nothing | Other packages did overload the cluster | Run the package alone |
| Large pushes | `wait` gives up after a minute | Go on waiting, if it has really been a minute |
| A weak regex is too broad | It got a 429 | Ask again, if that took half of the timeout |
| The checker catches a late revocation | The planted bug waited 100 ms, and broke a promise only if that ended in a short moment. It was caught twice in one run, and never in another | It waits for that moment, and is caught about 50 times |
| Either twin gives the same order | One twin was paused while the other still counted as down | Wait for both |
| Starved shards, in later rounds | A fault took the only feeder away, so nothing lagged | Push again |

**The test had a race.**

| Test | Cause |
|---|---|
| Old keys serve while renewals fail (6 of 100) | The call that starts a renewal may be signed with either keys |
| A long job of upkeep ends (9 of 30) | It ends at the very instant of virtual time at which the test looked |
| The page's clicks and reloads (by reading) | A redraw can fail a click in several ways, or move another element under it |
| The lead moves to the quick disk (by reading) | It closed six ports of 127.0.0.1, and listened on them later |

A run of the lab that seemed to hang had restarted a folder of four shard processes with `--nodes 1`. The catalog was waiting ten minutes for
the other three. `spur up` now drains them.

## Not done

- **Retrying failed tests in CI.** It would have hidden Spur's own faults.
- **Longer timeouts in the tests of floods.** That a search comes within a second is what they are for.
- The page shows no totals if a count with 500 ms lacks shards, so a stall that long would fail a test of it. That wasn't seen.
- A shard process that gets fewer cores than it counts on keeps a heavy caller's cheap searches waiting until their deadline.

## A refusal that didn't come

`TestARefusalComesFromASampleOfShards` failed in the second of two whole runs, and Spur was at fault. The sample's first round stops within its first files, and its estimate was then about four times too low.
Of about 180 such estimates, from 8 ms of work each, 5 were under the limit of 10 s. The search then went to all 2,000 shards and ran until its timeout. The sample now goes on while its estimate is over 256 times its work.

## Two more

`TestASoleReplicaIndexesLate` found 67 late repositories, where it needs 100. It starves one shard process by moving it to a feeder that has no content, and waited until that feeder had one stream. The logs showed
another process still on that feeder, so the wait can end before the starved one has left its gateway, which goes on feeding it. That fits the gaps among the late repositories. Now every process leaves the feeder first. No limit or load changed.

`TestAMergeHoldsNoLongLineWhole` compared the bytes that two merges allocated, and those depended on what the pools still held. Each merge now begins with empty pools, on one thread and with no collection, and eight runs differ by under 200 bytes.

## The late replica again, and a word in the filler

`TestASoleReplicaIndexesLate` failed once more, with 47 late repositories, and those were mostly the later pushes. A replica reads a slice from the store once its feeder has failed it eight times, and the test left that way open. Usually eight tries take over the test's minute: six runs afterwards each had 168 late. That may have been the cause the first time, too.
A starved process is now kept from the store as well. We inferred this from the code and the order of the late pushes, and didn't reproduce it.

`TestNoSingleFaultDuringAPushMakesAShardMissing` found 25 files with `word2x`, where it had pushed 24. It also pushes 160,000 lines of random base32, which hold a given word of six such letters about once in 300 pushes, and a search ignores case. The test's words now have an underscore.
The 25th file wasn't in the log, so this too is inferred. Random letters of that length held a given word 7 times in 1,500. No limit, load or seed changed in either test.

## The late replica, reproduced

After that change `TestASoleReplicaIndexesLate` failed in two of four whole runs, with three shards missing where it wants them late. This time we reproduced it: eight clusters at once on a busy machine, each starved and its status polled. One stayed at 0 of 4 shards.

- **The test was wrong.** It cut every process from the feeder, cut the feeder from all content, and only then moved the starved process there. The move took three tries, since the connection that had been cut was dead by then. After 3 s the leader takes a process for down and publishes pushes without it. The process could never get those, so its shards were rightly called missing. Before the last change it got them from the store after eight tries, which hid this and gave too few late repositories instead.
- **Spur had a fault too**, which could have done the same later in the minute: [reports went back alone to a silent gateway](bugs/reports-return-alone.md).

`starve` now moves the processes while the feeder still has content, waits until two new pushes are found whole and the cluster is healthy, and then cuts the content off. No assertion, limit or seed changed, and the load has those two pushes more.
It then passed 20 of 20 runs on a busy machine. A second reader found it as strict as before. A stall of about 2 s in the starved process could still fail it.

## Under a load of 100 to 450

The tests that were new in the last changes had run only a few times each. We ran them again and again beside other work, the quick ones hundreds of times.

| What failed | Cause | Fix |
|---|---|---|
| `TestACloneThatTakesAFoldersPathDuringAPassGetsNoReaders`, 30 times of 300 | The model server replaced the folder while the client was still reading it. The client gave the push up, and the test removed its folders under the server | The server takes the whole push first, for every test that interferes with one. Then 0 of 300, and 10 of 10 without the fix that it tests |
| No test that we could show, but whole fleets fell silent for 1 to 4 s at their first cut | To learn who had dialled, the harness read `/proc/net/tcp`, which lists every socket of the machine (15,000 when we looked). Each connection waited for that, and the leader takes a process for down after 3 s | It asks the kernel for the one socket |

Two fault tests failed once each at a load average over 300, and are unchanged, since a mend would have widened a limit:

- `TestWeakRegexes` got 503 where it wants `too_broad`. Neither shard process had answered within the default timeout. At loads under 220 it passed every time.
- `TestTheCheckerCatchesAbandonedWritesThatLandLate` didn't get through its 400 pushes in three minutes.

The tests of planted bugs depend on chance by design. The thinnest margin is that of the new reader who is held back in silence, which was caught 3 to 11 times in each of eight runs.

### Can a request of 1 ms be judged at its first answer?

Three tests go through `harness.Unstalled`, which asks again after an answer that is late, differs, and says that it was cut short.
With shard processes frozen for 350 ms now and then, on a busy machine, it asked again 15 times in three runs of `TestPrivateRepositoriesChangeNoAnswer`, and all three passed. Such a first answer is right, since shards stop after 200 ms. So asking again stays.

What it could hide is private code that makes searches slow by work that isn't counted. That would slow every answer, and a stall only some. So `TestPrivateCodeChangesNoAnswerOrStats` now also requires, for each query, one answer within 20 ms. They take 3 to 7 ms on a busy machine. Before there was any asking again, the test let 200 ms pass.

## A second copy of an object

`TestStoresUnderPrefixesAreApart` failed once in a whole run, and listed two objects where it had stored one. A `Put` that takes over 250 ms is made again under another name, and the store's contract allows the copy. The test was wrong to rule that out.
It now names its objects itself, with `PutAs`, which sends them by the same code and makes no copy. Its assertions are unchanged.
A second reader agreed, and found the same assumption in the tests of listing the archive, which now do the same.

## Two failures under the race detector

`TestABackupEndsThoughOthersKeepOvertakingIt` counted in a hook that a backup calls from several goroutines. It had never run with `-race`. One overtaker now runs at a time, and its assertions are unchanged.

In the same run, a later test crashed inside the race detector, as `select` ran the timer of a `wait.Sleep` of no length. We infer from the trace that two goroutines of one bubble ran such timers at once, and didn't reproduce it.
A sleep of no length now makes no timer.

## Timers of no length, again

The race detector crashed in `catalogclient`'s new tests, in six of six runs. `hedge.Call` reset its timer to zero after each refusal, and many calls did so at once in one `synctest` bubble. That confirms the cause that was only inferred for `wait.Sleep`. Both now use `wait.After`, which makes no timer for a wait of no length.

## A test of privacy that needs idle cores

`TestPrivateRepositoriesChangeNoAnswer` failed in both full runs after the command line's tests and the race detector began to run beside it. On idle cores its costliest query takes 128 ms, and a shard stops at 200. On busy ones, five tries in a row took longer, so the last was cut short.

We suspected the faster shard. But in one run side by side, its questions took 1,862 ms in all on d26cf91, and 1,794 on 9089ab5. The test is unchanged, and CI now runs it alone. It should come to count work, so that no clock can fail it.

It now does, and runs beside the others again. On four busy cores it had failed once in six runs, and asked again dozens of times. It runs on a build whose round trips get 30 s, so it never asks again, and every first answer must be equal.
What the clock used to check is counted: no search may do 150 ms of work, the uncharged included.

## A week of reports

The catalog's tests took 19 minutes under the race detector. One of them slept for a week of its fake clock, while its fake shard process went on reporting ten times a second. It now stops that first, and takes 10 s without the detector, where it took 134.

`TestTheRosterOutgrowsOneRequest` is left out of that step. A profile shows nothing quadratic: each of its 201 writes looks up a thousand members, which takes 0.4 s under the detector, and on busy cores once outlasted a call to the catalog.

## An oracle that asked for a replaced checkpoint

Seed 2 of `TestRandomHistoriesOfAStore` failed in 11 of 96 runs. Objects have random names, so a seed doesn't fix which one a copy lacks. The oracle required every held object, even the parts of a replaced checkpoint, which nothing needs and which the catalog excuses on purpose. It now leaves out those parts alone. A second model read the change, and had the files that are kept for healing named in it.

## Thirty files hold "0 files"

`TestPage/a_sure_suggestion` failed once in a whole run. It waited for a heading that says "0 files", which the earlier page's "First 30 files" already did. So it went on too early, and the search that was still under way took the suggestion that its proxy held for the next one. Each suggestion now has its own proxy, and no phrase in any test of the page matches the end of a number. The cause was found by reading, and not reproduced.

## Two events at one instant

`TestALeaderThatLosesEtcdDuringASlowCheckDoesNotBlameTheStore` failed in 79 of 1,800 runs. On its fake clock, etcd was lost at 4 s, and the check also ended at exactly 4 s. If the check went first, the push rightly landed, and the test wanted an error. The loss now comes at 3.5 s, which is during the check as the name says. Its assertions are unchanged, and it passed 2,400 runs.

## An earlier release that was let back in

`TestEarlierReleaseLeavesUpgradedDataAlone` stopped `spur up` once its replicas were indexed again, and expected fed33ff0 to refuse the folder. But `spur up` tries to finish the upgrade only once a second, and until then going back is allowed.
It failed in two runs of two on six cores. It now waits for the new format, and asserts all that it did.

## The last tests that asked again

`harness.Unstalled` is gone. Its two remaining callers run on the build whose round trips get 30 s, judge their first answer, and still allow 5 ms of counted work. The count is also asked once of the usual build, where it must be whole or say why not.

`TestTheCheckerCatchesAbandonedWritesThatLandLate` gave all 400 pushes one deadline, which measured the machine. Each 20 now have that deadline, as in the other fault tests. It passed at a load of 130 to 180, as did the two below.
There the thinnest margin of a planted bug was 13 violations, where it had been 3.

Two tests can still fail if their processes stall. We forced that by pausing them, and left both as they are.

| Test | With a pause | What was tried |
|---|---|---|
| `TestASoleReplicaIndexesLate` | After 4 s, four shards are missing. The leader has rightly taken their process for down, and published without it | It passes on a build that waits 30 s for that. But it is the only test that starves a process for a minute, and it would no longer see one taken for down by mistake |
| `TestWeakRegexes` | 1.5 s uses up the default timeout before any cost is measured | On the build whose round trips get 30 s, the answer is `budget`, which is right. A longer timeout would also raise what is affordable. To ask again after `budget` would hide the bug that the test once found |

## Two questions that went to two twins

`TestLostBundleCostsOnlyItsRepositoriesUntilAFullPush` failed once in CI. It waited until a sound blob was offered to pushes, asked again, and was told that the blob was missing.
By reading, each replica polls to learn that its content is stored again, so a twin can still withhold what the other has offered. That only makes a push carry more. The failure wasn't repeated.
The test now judges both blobs by one answer. The lost one must be listed in every answer while it waits.

## A refusal just after a start

`TestAPushThatWouldFillAShardsMemoryIsRefusedAndChangesNothing` once got 503 in place of 413, a second after its cluster had started. Spur was at fault. By reading, a process that hadn't weighed its rows
counted as one that might have any room, however empty it was. [That is mended.](bugs/a-push-that-could-never-fit-got-503.md)

## A checkpoint that was taken for granted

`TestANewReplicaIsWarmedOnlyWhileItsTwinServesAndKeepsQueriesOffItsDisk` failed once. It waited 12 s for a checkpoint to have its large push.
The kept folder showed that the new replica had restored an older one and replayed that push, so it was too small to be warmed.

A build that logged each attempt showed why. The push has 2.8 MB of random text, which makes 6.1 MB of index. A checkpoint that would upload over 1.5 times what was pushed waits three to six turns, on purpose.
That is 6 to 12 s here, and it happened in all of six runs. In one, the checkpoint came 1.1 s before the restart. So the test was wrong.

`loseOnlyCopies` slept as long "so that the first bundles are collected". They weren't, since that takes about 25 s. What its two tests need is a log that can no longer be replayed from before their first push.

Both now also wait until the log's floor has passed their push. Their assertions are unchanged.

| With each checkpoint made 5 s slower | Failed before | Failed after |
|---|---|---|
| The test of warming | 1 of 2 | 0 of 2 |
| The tests of lost segments and lost locations | 2 of 2 | 0 of 2 |

We first had `loseOnlyCopies` wait for the bundles to be collected, as its comment said. That passed too. But the case of lost bundles then took a minute longer in two of three runs, which we didn't trace.

We also had the test of warming wait for its line in the log, in case the status told of the process's last life. A second reader saw that a replica could then count as healthy before it was warm.
That race didn't show in 80 restarts, so the wait is gone.

## Two causes that had only been inferred

We forced each, in the test as it was and as it is.

| Cause | Forced by | Before its mend | After |
|---|---|---|---|
| "First 30 files" holds "0 files" | Holding each answer to a search for 500 ms | 2 of 3 runs lost their suggestion | 0 of 3 |
| The filler holds the test's word | Drawing fillers until one held it, which took 44, and pushing that | `word2x` found 25 files | `word_2x` found 24 |

## With a hundred threads on seven cores

| What failed | Cause | Change |
|---|---|---|
| `TestASurveyFromBeforeAClosingGrantsNoLaterCommit` | A pass was in flight as the test ended, and its proxy searched with the test's context | That search outlasts the test. With the pass held up, 2 of 2 runs failed before, and 0 of 2 after |
| `TestMovingTheLogFromOneMemberToThreeFailsNoRequest` | Spur's fault: [searches waited for the switch](bugs/searches-waited-for-the-logs-move.md) | None to the test |
| `TestWeakRegexes` | Its answer was `budget`, as under the pause that we had forced. So we infer a stall | None, so a stall can still fail it. We had CI run it alone, and undid that, since it eases a fault test that has failed |

## An hour on eight cores

We repeated the tests that had run least, and those that kill or pause at times that vary, while fixes were landing. The samples showed 1 to 27 runnable threads for each core, mostly over 5. CI has 3 or 4.

| Runs | What failed |
|---|---|
| New and changed tests of processes, 4 to 27 times each | None |
| `recovery` three times and `upgrade` twice; `etcd`, `damage`, `repair`, `supervise`, `permissions`, `api`, `web`, `cli` and the lab once | None |
| Each test of `faults` at least once, and 14 that mostly concern feeders and the leader five times more | `TestWeakRegexes`, in 2 of 6 |
| Most new and changed tests under `internal`, 8 to 2,000 times each | None |

`TestWeakRegexes` got `budget` both times, with about 8 and about 20 threads for each core in the nearest samples. The first time, a shard process gave no answer in time. To learn the margin, we asked the same query of the same cluster 60 times, as 60 users, at 10 to 27 threads a core.
All were refused as `too_broad`, after 800 to 860 ms. So we first inferred a stall. But two stalls in six runs and none in 60 suggest that the first search after the pushes is slower than later ones. We didn't trace that.
At 2 to 5 threads a core, the test passed 15 of 15 runs. Spur refuses nothing on work that it had no time to do, so `budget` is allowed on a busy machine. The test is unchanged, and can still fail on one.

We later traced each round. All 64 shards are still merging when the test asks. A refusal then needs a probe of about 25 ms of work to finish within 0.3 s, and a trial after it. At about ten threads a core the two processes did some 400 ms of work in the timeout, and 12 of 12 searches were refused.
Beside 20 to 80 more busy loops on five cores they did 8 to 60 ms, the probe didn't finish, and 15 of 16 ended with `budget`. The first search was no slower than later ones. So the test needs about a twentieth of a core for each process. Refusing on less evidence would bring back [refusals that followed the clock](bugs/refusals-followed-the-clock.md).

`TestAnOwnerIsKilledPausedCutOffAndSlow` failed once in another run, on three crowded cores. No catalog answered within 2 s, though no fault was active. It is unchanged too.

One hazard was found by reading. `TestAListingOfEveryEndpointNamesEachObjectOnceThoughOneIsDown` counted on 250 `Put`s to leave no [second copy](#a-second-copy-of-an-object). With its process paused for 300 ms now and then, it failed in 1 of 6 runs.
It now names its objects itself, and passed 6 of 6 so. Its assertions are unchanged.

## Two failures that left no output

CI failed in two tests, and only the end of its log was kept. It now ends with each failed test's assertion.

| Test | What was found |
|---|---|
| `TestANewProcessNeedsEveryGatewayThatReachesTheOthers` | Spur's fault: [a vote that was cut short passed](bugs/a-vote-that-was-cut-short-passed.md) |
| `TestARollingUpgradeAndItsUndoingFailNoRequest` | Nothing, and the test is unchanged |

The second passed 64 upgrades with their undoing on the commit that had failed, at load averages of 180 to 800. So did variants with three times the restarts, with downtimes under 1.5 s, and with only the leaders restarting.
The machine was two to four times as slow as CI, so a race that needs speed may have been missed.

A later reading found one assumption, in the test. Its first stop followed the cluster's start without asking the status, and the harness took an etcd member for healthy once it had a leader. A member is a witness only once its client port is open.
In 1 of 48 starts on busy cores, the harness was satisfied 0.9 s before that, while the status rightly named both other members as needed. A scratch test that stopped a machine at once got 503 for two seconds in 1 of 83 runs, whose logs weren't kept.
That would explain why more restarts didn't show it, since only the first was exposed. It isn't proved to be what CI met. The harness now waits for the port, and the test for the status.

A wrong guess came first: that a sole replica declines after 200 ms while its feeder stalls. With one machine down, pausing a gateway or a catalog for up to 1.5 s made none of about 3,000 answers partial.
Pausing the sole replica, or one of the two etcd members, for 0.9 s or more does fail requests that have a timeout of a second. So the test can still fail on a machine that stalls for so long.

## What the checker didn't know of spread blobs and dates

`TestAnswersStayRightWhileDataIsLostForGood` failed in both of its cases once those two had been added, and so did the test of spread blobs under faults. The checker was wrong twice.

- It took all of a blob's locations to be on one shard. The record now lists the spread blobs, and a missing shard excuses any of their locations. It can't tell which shard an alias is on, so those don't count towards the number of missing shards.
- It expected a full push without dates to keep the stored ones. A repair trusts no tree, [by design](dates.md), and the API's page now says so. Where data may be lost, the load's full pushes now give each file a date, and those are judged exactly.

## Scenes that the scheduler ordered

The scenes of overload run on a virtual clock with fixed seeds, and yet 29 of 78 ended differently from run to run. Searches that woke at one instant drew from one random source, in the scheduler's order.
None was seen to fail, but three bounds were near.

| Scene | Runs | Range | Bound |
|---|---|---|---|
| Noisy machines, good answers | 40 | 6,561 to 7,658 | over 6,300 |
| A sick machine, refusals | 120 | 0 to 13 | under 30 |
| Narrow searches beside one full machine, late answers | 30 | 66 to 141 | under 450 |

Each search now acts only at its own nanosecond of a cycle of 20 µs, and every scene gave the same outcome in four runs.
We meant to lower the last bound to the 180 that it once was. But the fixed order gives 198, so 180 had held by chance, and the bound stays.

To repeat such tests cheaply, we built them with an overlay that sets the runtime's `randomizeScheduler`. That shuffles goroutines as the race detector does, at none of its cost.

## A search for the next failure

We then read most of the tests that had been added since 5d20ddae, and aimed at them on four crowded cores. No assertion failed.

| Runs | Under |
|---|---|
| The new and changed tests of processes, once each, and most of those with faults two or three times more | Some process paused for up to 0.3 or 0.5 s, about once a second |
| Those of watches, twins' copies and several syncs, 6 to 15 times each | Mostly pauses of up to 0.8 s |
| The page's new tests, 2 to 12 times each | Half of the answers held for up to 0.7 s |
| New tests of concurrent packages, 1 to 800 times each | The race detector with pauses, or shuffled goroutines |
| 15 fuzz targets, for 20 s each | Nothing |

So few runs find only what fails often. The tests of histories judged answers that had the default second, and now ask with the longest timeout. That is a precaution: pauses of up to 2 s didn't fail them in nine runs.

The shards' tests took 20 minutes under the race detector. One that ran alone had the model find a text's words again at each match, which took 16 s without the detector. The model now finds them once, and that test runs beside the others.
The catalog's tests are as slow as they were. They run one at a time, and most of the longest open a Pebble database for each step at which they break something.

## Three that a full CI found

Reading and a few runs each had found none of these. Hundreds of runs on an idle machine found the second in 23 s.

| Test | Cause | Change |
|---|---|---|
| `TestABackupDoesWhatItsAssistantsFailTo` | The test's. The assistant on the spoilt store could be dealt the last batch, and rightly copied its one sound object | It requires that spoilt objects were read, and that none was written |
| `TestEightMachinesShareABackup` | Spur's. Takers raced for batches, so one machine could get four and another none. It failed 14 of 700 runs | The dealer hands them out in turn. 750 runs of the unchanged test passed |
| `TestContentHealsFromFormerHoldersThatComeBackInTurnBesideOneThatIsPaused` | The test's. It looked for a rescued copy that a narrowing had moved into the replica's own folder 20 ms after it came | The damage stays recent until both hand-overs are seen, so nothing narrows. Its assertions are unchanged. Looking in both places was tried first, and a second reader showed that a checkpoint could then stand in for the second hand-over |

Then each of the 543 tests of `internal` and `client` that are new since 5d20ddae, or concern backups, ran for 20 s or about 300 times, 40 at once. None of the 119,000 runs failed. 78 tests got fewer than 20 runs, and the tests of processes got none.

The next full run failed in two more.

- `TestForksThatWouldFitDoNotFillAShardsDisk` filled its disk to the last byte before it freed 24 MiB, and the shard process saved its access table just then. The test now writes only as much as leaves those 24 MiB.
- In `TestABucketsBackupIsRestoredOntoNewMachines`, the third of three recoveries in turn refused, saying that another had begun to decide. It [is fixed](bugs/a-recovery-took-a-spare-copy-for-a-rival.md). The likely cause, which wasn't confirmed, is that a slow write of its claim left a second copy under another name, which it took for a rival's.

## A checkpoint that the log never named

`TestAReplicaThatCannotGoBackGivesNothingUp` once waited in vain for a repair. It restarted its shard process as soon as a manifest was in the store, which is before the log names that checkpoint.
A newer release takes no checkpoint in turn until the upgrade is finished, so a stop in between leaves nothing to scrub or repair. That cause was read from the code and the logs' times, and not reproduced. The test now waits for the log.
