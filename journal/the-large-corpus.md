# The large corpus on real machines

## The question

**What breaks when shards hold their real share of the corpus, and at five times the searches?** [The earlier runs](ten-minutes-at-the-peak.md) had a sixth of that share, an import of 30 s, and never more than the peak.

One machine can't say. It has no room for the corpus, its cores are full at an eighth of the processes, and its store isn't 14 hosts. Nor can it choose the gateways' waits and hedges, which trade packets on a real network for time.

The targets on one machine aren't all met, so this is half the width again: 1,008 shards in 504 processes, with half of the corpus, `--repos 225000`. A shard then holds what it would at full width. Sixteen gateways and eight clients' machines serve the import and five times the searches, and eight gateways the peak.

## The answer

**The corpus costs the peak nothing, and the import is steady. But past the shards' capacity, the cluster collapsed.**

This is 7d13a5cb with default flags, signed-in callers and 5% weak regexes. Each row is one run. The build could also switch six of the gateways' settings at random every 2 s, to weigh each alone; the rows marked \* had that on, and so aren't the product's figures.

The import took 87 s until searchable, for 14.5 million files and 107 GB, of which 22 GB are unique. That is **167,000 files and 252 unique MB a second.** The leader's machine was 75% busy, and the others' about half.
Garage had been started wrongly in the earlier runs: without the 16 threads of `deploy/garage.service`, and on a disk whose syncs cost three times as much. Both are mended here, so the gain over 100,000 isn't the code's alone.

| Searches a second | Gateways | p50; p99, ms | Given up | Shard machines busy |
|---|---|---|---|---|
| 400, for 50 s | 16 | 38; 98 | None | 32% |
| 400, for 120 s \* | 8 | 50; 179 | None | |
| 1,100, for 60 s \* | 16 | Endless | **94%** | 96% |
| 2,000, for 30 s | 16 | Endless | **95%** | 98% |

A shard process has about 0.4 cores here, after the tunnels have taken theirs. At 2,000 a second the gateways refused 70% of the searches, and still admitted too many: calls waited 800 ms, there were 115,000 hedges a second, and most admitted searches ended with `budget`. A bound for just this case had just been built, and held on stand-ins.

The faults were at the peak, on eight gateways:

| | p50; p99, ms | Given up | Acknowledged, p99 |
|---|---|---|---|
| Calm, for 30 s before | 45; 118 | None | 1.3 s |
| Both replicas of 20 shards are paused: the first 5 s | 59; **569** | 1 search | 0.6 s |
| The next 10 s | 56; 133 | None | 0.7 s |
| The 5 s after they wake | 46; **864** | 5 searches | 1.0 s |
| The leading catalog is paused for 12 s | 36; 91 | None | 2.1 s |

By accident, the clients of the next trial made 17,000 tokens during the first one's last seconds. Pushes then waited 3.5 s for their answer, and changes of access up to 9 s.

I first read the faults' spans from the time that I had asked for, and the load had begun 3 to 8 s later. That made the pause's onset look like a slow spell with no cause.

## The second question

**Does the cluster now go on answering past its shards' capacity?** [The fix](full-shards.md) holds on one machine, but so did the bound that failed above. Its causes were uneven machines and the cost of packets, which one machine only imitates.

The same visit asks what else needs real machines: whether the peak holds for ten minutes while this corpus is merged and checkpointed, and whether the checker finds every promise kept through a partition and power cuts, on today's push path.

It is the same cluster at half the width. Of the targets on one machine, the one at 480 shards is still missed, so the full width isn't run.

## The second answer

**It no longer collapses, and the peak holds at a p99 of just under 100 ms. Five times the searches is still far out of reach.** This is one run of 5a69809d, on other machines. [Another page](earlier-wide-runs.md#at-half-the-width) has its table.

| Offered | Good answers a second: before; now | Shard machines busy now, at the median |
|---|---|---|
| 1,100 | 68, with the settings switching; all but two searches | 58% |
| 2,000 | 113; 1,127 | 76% |

At 2,000, the gateways refused 31%, but another 15% were admitted and ended with `budget`, and the median search took 826 ms. So the bound still admits too many. No shard was missing.

The ten minutes had 281,450 searches. By the visit's end, pushes had taken the unique content from 22 to 39 GB. The p99, minute by minute, was 86, 83, 81, 107, 110, 109, 90, 119, 99 and 93 ms. I didn't find what made the four slower ones; no gateway lost over 9% of its time on the whole.
The 50 s on sixteen gateways were worse, at 143 ms. One gateway then lost 54% of its time to other tenants, and the import had just ended.

The import took 66 s, or 220,000 files a second. The leader's fold and the loader had both changed since the first run, so their gains aren't separated. Its limit wasn't profiled again.

The checker ran through a partition, one machine's loss of power, and then all machines' under load. It found no broken promise in 1,102 pushes and 6,519 pages. Garage's data was too large for the disk on which a cut drops unsynced writes, so for the store this was only a crash.
The load sent no searches to the gateway that was cut off. Dead pairs weren't tried again, so the fix for their waking is unproved.

## For the next run

- The full width has never been run on this design. A search there waits for the slowest of twice as many owners and processes, so expect a p99 above 100 ms.
- A call costs a shard process about 0.3 ms, and five times the searches needs 0.2. Each process still compiles the query for itself.
