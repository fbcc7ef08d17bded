# Refusals followed the clock on a busy machine

**How it showed.** Found by running the review's cases for refusals at a load of 100 to 200 on 32 cores. An affordable page was refused, and queries of 10 to 80 times the share ended with `budget`.
With five busy loops on each core, 12 of 12 such queries weren't refused, and a round of 650 ms counted 3 ms of work.

**Causes, and their fixes.** We expected a fault in the estimate. Most of the loss was elsewhere.

| Cause | Fix | Test |
|---|---|---|
| A search past its allowance yielded its thread every 150 µs, to any program, and could lose 32 times its own time so. Its own first round set that off | It doesn't yield for its own caller's requests, and for others' it keeps half. Heavy callers and exports yield as before | `TestALongSearchKeepsItsCore…` |
| The meter counted the instructions that a DFA follows, but not finding or adding a state. Such a regex took 307 ns a byte and counted 75, on a machine where a built DFA took 0.8 | A new transition counts 64 ns more. That closes half of the gap, since the machine was too busy to fit a price on | `TestADFAThatKeepsBuildingStatesCountsEach` |
| When time ran out, the files read so far were taken for a sample of all, though the matches might begin just after them | Before such a refusal, one brief round samples other files. A hit there forbids it. With that guard, half of the trial is enough | `TestTheClockGetsNoSearchRefusedWhoseHitsRankLate` |
| Shards that answered a round late dropped out of the estimate | The earlier estimate stands | `TestShardsThatAreLateKeepTheirPartOfAnEstimate` |

With four busy loops on each core, 10 of those 12 queries were then refused, and the affordable page in none of 5 tries.

**The sample was of the wrong files.** At first it took candidates in order of id, a fair sample of all. That sees hits which are common, but not 55 files that rank just after the first 350, of 16,000.
Now the scans go on in order of rank, but look at only a share of the blobs. That share is chosen so that one round, at the speed seen so far, gets as far as an idle cluster would have before it refused.
So both verdicts rest on the same files. With a share of a 13th, a sample misses all 51 hits of a page about once in 60.

On four cores, with 4, 8 and 16 busy loops on each, and eight tries at each load:

| | That page was refused | The same query with no match was refused |
|---|---|---|
| Candidates in order of id | 18 of 24 | 24 of 24 |
| A share, in order of rank | 0 of 24 | 24 of 24 |

`TestTheClockGetsNoSearchRefusedWhoseOnlyHitsRankLate` and `TestASampleGoesFurtherDownTheOrderForTheSameWork` show it.
We first ran that round as one past the allowance, which goes behind others and finishes each file. On files of 150 kB it then answered too late, so it runs in front.

**What is still open.** Take two clusters with the same files, but that in one a page's worth of them match, at random places in the first third of the limit. The index can't tell them apart, so only reading one of those files can.
One query must be refused and the other must not. A machine that reads a share *s* of that third in time sees no difference with probability (1 − *s*)^*n*, where the page lacks *n* hits, in whatever order it reads.
So a verdict needs some counted work, and if the machine can't do that within the timeout, one of three promises must give.

| Option | Why not |
|---|---|
| Refuse on the first estimate | A cluster that is short of cores would call ordinary weak regexes too broad, where the truth is "try again" |
| Go on past the timeout until the trial is done | The answer would take as many timeouts as the machine is slow |
| Answer 429 | It decides nothing either, drops the hits that were found, and has clients send the query again |
| **End with `budget`, and the hint to narrow the query** | Chosen |

That work is a 50th of the limit for a usual page with no hit. With five busy loops a core on a busy machine, and regexes that take 16 to 70 times the share, 2 and 6 of 12 searches didn't get so far, or their shards answered late. Before the new sample, that was 4 and 1.
`TestAHopelessSearchIsRefusedOnAMachineThatHardlyRuns` was marked as a known bug.

The sample shrinks with the machine's speed, down to one allowance, and we refuse on it all the same, or no hopeless search would be refused there. A tester of the gateway had a whole page refused in 1, 12 and 20 of 25 tries, on 64 shards with 12 busy loops a core, and in none with 3 or 6.
The sample goes by blob id, so trying again changes little. `TestAMachineThatHardlyRunsGetsNoSearchRefusedWhoseOnlyHitsRankLate` is marked for that.

For a page that lacks only a few hits, no sample is enough, and only all of the third would be. We refuse after an eighth, since a machine that is a few times too slow would otherwise refuse no such search.
`TestTheClockGetsNoSmallPageRefusedWhoseOnlyHitsRankLate` is marked for that. An affordable page that the machine is too slow for gets `budget`, as the API says.

**Cost.** A refusal at the deadline takes one more brief round, of up to 25 ms on the caller's share of the cores. A hopeless query with a few scattered matches ends with `budget` a little more often, since any hit in the sample forbids its refusal.
Where cores are shared, a light caller's costly search gives way less to others' ordinary ones; that wasn't timed.

**Later: no refusal without the whole sample** (3006e58f). Of the two errors, only the false refusal breaks the API, which lets an overloaded cluster cut any search short. So the sample no longer shrinks with the machine.
Its share is 4/*n* of the files, for a page that lacks *n* hits, and one that the clock cuts short proves nothing. To leave it the time, a search makes it as soon as its own speed shows that it can't finish the third.
In the model, the late page is now refused at no speed from a 6th to a 100th, nor is the page of one file, and a hopeless search is still refused at a 24th. That wasn't repeated on real busy cores.
A whole sample also makes the trial needless for an estimate of eight times the limit, so the overtime beside a silent shard went.

The price is that a hopeless search with a small `limit`, or on a machine that hardly runs, ends with `budget` more often. `TestAHopelessSearchIsRefusedOnAMachineThatHardlyRuns` can't pass within the timeout, by the argument above. So the manual states that as a limit, and `TestAHopelessSearchIsCutShortWithAHint…` took its place.
In that test the two shards can do 16 ms of counted work in time. A sample that finds the late page 19 times in 20 takes 20 ms, so even spending all of the time on it would refuse that page once in ten.

**On real busy cores** (b5f239db; three cores, four shards, ten tries at each load), a page whose 55 hits rank after 20 costly files, of 4,075, was never refused. It ended with `budget` each time, since the machine was busy besides.
The same regex with no match was refused 10, 10, 9 and 2 times, with 0, 3, 6 and 12 busy loops on each core. With 100 costly files first, the page is past a third of the limit, and was refused even with no loops.
