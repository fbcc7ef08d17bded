# Refusals followed the clock on a busy machine

**How it showed.** Found by running the review's cases for refusals at a load of 100 to 200 on 32 cores. An affordable page was refused, and queries of 10 to 80 times the share ended with `budget`.
With five busy loops on each core, 12 of 12 such queries weren't refused, and a round of 650 ms counted 3 ms of work.

**Causes, and their fixes.** We expected a fault in the estimate. Most of the loss was elsewhere.

| Cause | Fix | Test |
|---|---|---|
| A search past its allowance yielded its thread every 150 µs, to any program, and could lose 32 times its own time so. Its own first round set that off | It doesn't yield for its own caller's requests, and for others' it keeps half. Heavy callers and exports yield as before | `TestALongSearchKeepsItsCore…` |
| The meter counted the instructions that a DFA follows, but not finding or adding a state. Such a regex took 307 ns a byte and counted 75, on a machine where a built DFA took 0.8 | A new transition counts 64 ns more. That closes half of the gap, since the machine was too busy to fit a price on | `TestADFAThatKeepsBuildingStatesCountsEach` |
| When time ran out, the files read so far were taken for a sample of all, though the matches might begin just after them | Before such a refusal, one allowance is spent on candidates in order of id. A hit there forbids it. With that guard, half of the trial is enough | `TestTheClockGetsNoSearchRefusedWhoseHitsRankLate` |
| Shards that answered a round late dropped out of the estimate | The earlier estimate stands | `TestShardsThatAreLateKeepTheirPartOfAnEstimate` |

With four busy loops on each core, 10 of those 12 queries were then refused, and the affordable page in none of 5 tries.

**What is still open.** Until a search has done some work, one that is hopeless looks just like one whose hits are about to come. If the machine can't do that work within the timeout, one of three promises must give.

| Option | Why not |
|---|---|
| Refuse on the first estimate | A cluster that is short of cores would call ordinary weak regexes too broad, where the truth is "try again" |
| Go on past the timeout until the trial is done | The answer would take as many timeouts as the machine is slow |
| **End with `budget`, and the hint to narrow the query** | Chosen |

That work is a 50th of the limit for a usual page with no hit, and an eighth for one that lacks only a few. At four busy loops a core, the latter wasn't reached. Past it, a page whose only hits lie before a third of the limit can still be refused.
`TestAHopelessSearchIsRefusedOnAMachineThatHardlyRuns` is marked as a known bug. An affordable page that the machine is too slow for gets `budget`, as the API says.

**Cost.** A refusal at the deadline takes one more brief round. Where cores are shared, a light caller's costly search gives way less to others' ordinary ones; that wasn't timed.
