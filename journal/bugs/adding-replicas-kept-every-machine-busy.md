# Adding replicas kept every machine busy at once

**Found by** a model that ran [hundreds of machines](../a-thousand-machines.md#the-third-run).

**How it showed.** `spur resize --replicas 3` at the peak cost 13% of searches for 30 s. Five sixths of the shards had their third replica after 7 s.

**Cause.** A copy rested only once searches waited for its process's cores, so it took all that was left of them, and so did the replay and the warming after it. Every process did that in the same seconds. A search needs all shards, and found both twins of some shard busy.

**Fix.** A copy is spare if two replicas of its shard are up. While searches arrive, a process makes one spare copy at a time, after a pause of random length. That averages a second for each 4 MiB, and 15 s at most. So about a tenth of the processes receive a copy at any moment.

Six real processes shared two cores of a busy machine, with 24 shards of 12 MB and 400 searches a second. These are three runs of each in turn. The median search usually took about 10 ms.

| | The worst second's median, ms | The worst second's p99 | Given up |
|---|---|---|---|
| Before | 155, 256, 306 | 349, 539, 801 | 0, 0, 36 |
| With the pauses | 42, 16, 58 | 356, 250, 238 | None |

We first slowed each spare copy to 2 MiB a second, in the commit "Slow a spare copy of a replica while searches arrive". The worst second's median stayed at about 200 ms in two runs of three. It only came later, when the copies ended together and had more of the log to replay.

**Test.** `TestFewProcessesMakeASpareCopyAtOnceAndAllEndSoon`.

**Cost.** The wide cluster's resize should take about a minute, and so should a move of several small replicas. A copy that is waiting isn't hurried if its shard loses a replica meanwhile. **It hasn't run on real machines.**
