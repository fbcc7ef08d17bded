# Ruling tiny shards out, and merging them less

## The problem

With 2,000 shards of about 140 KB in 125 processes, searches alone took 10.4 to 11 cores. In 64 processes, the peak had 16% of its searches given up.
I expected nearly all of the scan to be the set-up of visits that find nothing. That was about a third of it. Another third went on gathering candidates, many of them false.

## Method

A cluster of that shape recorded the calls of signed-in callers. One thread then replayed 26,500 of them on the 512 replicas of 16 processes, in turns, so that caches were cold.
A second form also pushed 1.75 files a second to each replica, which is the peak's rate, with searches two entries behind. Old and new shared one core of a busy machine, and their hits and charges were compared by a hash, which never differed.
The replay isn't in the repository. Each row is one or two runs, so compare only within it.

## The roofline

A visit that finds nothing must read about 15 lines of memory in three dependent steps, which I estimate at 0.4 µs. It took about 4. Ruling a shard out now takes about 0.6 µs, and taking its snapshot 0.3.

## Each change

| Change | µs for a call | With pushes | Commit |
|---|---|---|---|
| A run of up to 16 paths has no index, so each search made a matcher and ran it on them all. They now have a sieve | 200 to 170 | | 7e3e54cc |
| A kind's rows are found from the run's header, and few private paths need no map | Within the noise; 6% fewer allocations | | 7e3e54cc |
| A segment without lists is asked about the terms before a scope's locations are tried | 171 to 154 | | 356e1916 |
| Those together, and the same before a language's docs are found | 259 to 199 | 499 to 426 | |
| The glance | 199 to 155 | 426 to 344 | 88c88561 |
| Overlapping the reads of a block's slots; larger first buffers for small segments | None | None | Dropped |

## The glance

A search tests a tiny shard's signatures before it makes sights. It does so under a mask, which is the OR of the public's and those of the caller's reader lists. The first search of each version and stretch of epochs makes the masks, which took 9% of the scan under pushes.

| Also considered, and not built | Why not |
|---|---|
| A filter of grams for the public text and for each list | It must forget what dies, so each push would rebuild it. The blocks' signatures exist already, and say more |
| One bit-sliced filter for all of a process's shards | The same, and it would tie replicas' versions together |
| Test all signatures, and make sights only if one passes | A right guess at hidden text would cost the caller's own sights, which they can make large |
| Keep each caller's sights | It would flatter a benchmark of 225 users |

Whether a shard is tiny, and how many reader lists it has, still show in the time. Those tell only how much is stored.

**A shard with any posting list gains nothing from the glance.** That is one with over 256 KB of text at rest, or 1 MB while pushes come. So it helps a wide cluster that is still filling, and says nothing of a full one.

## Merging less

Each push copied up to 256 KB of text, and rebuilt up to 256 events. [An earlier trial](cost-of-a-shard-process.md) found that optimum flat. These ran side by side, once each, in seconds of CPU for searches and pushes together.

| Merged at once; otherwise when the rest is | With the glance | Without it | At 0.5 files a second: with; without |
|---|---|---|---|
| 256 KB or events; an eighth | 34.1 | 35.9 | 16.7; 21.6 |
| **32 KB or 16 events; an eighth** (136b4d7d) | 28.8 | | 16.0; 20.5 |
| The same; a half | 28.5 | 35.2 | |
| The same, and only past three parts | 31.0 | 34.9 | |
| The same, and only past five | 32.2 | | |

A file now costs about 0.72 ms where it cost 1.07, and a third less is allocated. A search costs 3 to 12% more, for the second part.
A segment's dead bytes count toward that eighth. Otherwise a trickle of pushes keeps deleted text for two minutes, as it always had past 256 KB.

## Departures below 48 routes

These are 64 processes with 2,000 shards on 32 cores, three runs each, in turn.

| | Searches alone: p50, ms | Shards' cores | The peak: p99, ms | Shards' cores | The gateway's packets a second: alone; at the peak |
|---|---|---|---|---|---|
| None | 5.8 to 6.4 | 7.0 to 7.6 | 220, 124, 135 | 17.6 to 18.3 | 25,700; 34,600 |
| From 16 routes (a4fe49d7, reverted by 9c48bf37) | 11.5 to 11.7 | 5.9 to 6.1 | 89, 120, 98 | 16.3 to 16.7 | 12,500; 21,900 |

No search was given up. Departures help at the peak, and double a calm search's time. So such a search now takes one only while four others are under way (b9133ad0).
Its packets follow the first row when calm and the second at the peak: 24,600 and 23,600, with a calm p50 of 6.8 ms. **Its p99 wasn't shown,** since other tenants took much of the machine in [all three runs](earlier-wide-runs.md#real-shard-processes).

## What limits it now

With searches alone, the scan is 59% of a process: 33% for shards that have a candidate, 11% to compile the query, and 6% for the glance. Go's scheduler and its monitor take 18%.
The peak in 64 processes takes about 21 of 32 cores before the clients', so it fails when the host takes many away. Next would be to compile a query once in its gateway, and to save fewer small files.
