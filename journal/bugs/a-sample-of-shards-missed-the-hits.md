# An affordable page was refused, because the sample of shards had none of its hits

**Found by** a model that read the journal's caveats.

**How it showed.** With 2,000 shards on 8 cores, a weak regex had 52 hits, which ranked before 30,000 false candidates. fed33ff0 refused its page 7 times in 24, and the fix never. By calculation, 36 shards miss all of 51 hits 4 times in 10, and all of 166 once in 20.

**Cause.** A sample is fair to the cost of a scan, but not to rare hits.

**Fix.** Before the sample's refusal stands, the other shards read as far as a third of the limit reaches. That round is long work: it waits in the caller's share, and shards do it after ordinary searches.
We had put this off for fear of starving others. But it is the same part of a share that a narrow cluster already spends, and 10 ms on each shard at full size.

**What remains.** With no time or room for that round, the sample's refusal stands. Otherwise a flood of weak regexes would get 429 or `budget`, and never the hint.

**Tests.** `TestAPageWhoseHitsTheSampleOfShardsMissesIsNotRefused`, `TestAWideRefusalReadsEachShardToAThirdOfTheLimitAndTakesLittleMore`.
Two tests had to get looser, since they allowed the other shards no work. That of a deceptive estimate now allows them the third. `TestARefusalComesFromASampleOfShards` became `TestAWideClustersRefusalTakesLessWorkThanANarrowOnes`.

**Cost.** With over 64 shards, a refusal takes two fifths of the caller's share of the timeout in the model, and took 53% on real shards, which overrun small budgets. It used to take about a 25th.
In the cluster above, over three alternating runs, a hopeless regex was refused after 0.53 to 0.76 s, against 0.07 to 0.11.

**Later.** [A survey](../cheap-refusals.md) replaced this round, and takes 9%.
