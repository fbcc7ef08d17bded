# A first round ended behind all long searches

**How it showed.** `TestWeakRegexes` failed in CI at a load of 140 on 32 cores. Six searches of its flood got 503, since neither shard process had answered their first round in 0.9 s. Earlier it had failed with `budget` where it wants `too_broad`, and [we had taken that for a stall](../flaky-tests.md).

**Causes.** We traced each round on four cores beside eight busy loops. A first round of 4 ms took 250 to 800 ms there, far more than the loops explain.

| Cause | Fix | Test |
|---|---|---|
| A first round's budget was the whole allowance, and the scheduler also counts work in the index. So every round that used its budget lost its priority just before it ended. A probe, which its comment said ran at high priority, did a third of its work so | A round with a budget keeps its priority for that budget, besides the allowance. Later rounds have neither | `TestARoundWithABudgetUsesItAllWithoutWaitingForASpareCore` |
| A whole probe wasn't enough for a refusal. That also needed half a trial in rounds of low priority, which a busy process hardly runs | A probe that uses all its work has itself shown that the page is too costly. The half trial and its exception for estimates of eight times the limit are gone | `TestAWholeProbeIsEnoughToRefuseAHopelessSearch` |

**Each fix alone.** The three builds ran side by side on eight cores that other work shared, each with the test's cluster and two busy loops. Each got 14 floods of 16 searches.

| Build | `too_broad` | `budget` | 429 |
|---|---|---|---|
| Before | 8 | 215 | 1 |
| The first fix | 32 | 189 | 3 |
| Both | 139 | 83 | 2 |

All three refused the test's lone query 14 times of 14. With twelve loops on six shared cores, the old build refused it in none of 6 tries, and the new one in 3 of 4.
In one harsher run, where a round at high priority took 20 times its usual time, the first fix alone still gave some 503s. So a machine that hardly runs can still fail the test, which is unchanged.

**Cost.** A search that works only in the index keeps its priority for 8 ms, and not 4. On a narrow cluster whose cores have proved slow, a light caller's probe takes up to 25 ms at high priority. Heavy callers get no priority, as before.
The test's regex takes 2.2 times the work that it is charged, which we left.
