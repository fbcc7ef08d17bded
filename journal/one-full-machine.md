# The peak on one machine that is nearly full

This goes on from [tiny shards](tiny-shards.md).

## The problem

With 2,000 shards in 64 processes on 32 cores, 483bcdae gave up none of the peak's searches, but its p99 was 174, 92 and 205 ms, where the goal is 100. The shards took 17 to 18 cores: 42% for searches, 27% for staging, 8% for applying, and about 10% for later merges and saves.

## Where a search waits

These are means from two calm runs of e7354437, whose p99s were 107 and 96 ms.

| | |
|---|---|
| A call, inside its handler; outside it | 0.6 ms; 4.2 ms |
| The catalog's Begin | 6 ms |
| The gateway's threads that run; that wait for a core | 3.8; 10 |
| The shards' threads that run; that wait | 18; 44 |
| Idle cores | 7.5 |

So the time goes in the kernel's queues, while a quarter of the cores are idle. I didn't find out how much of that is bursts, and how much is where the kernel puts a thread that wakes.
**The tail follows what the host takes.** With under half a core stolen, the p99 was 67 to 174 ms. With 3.5 it was 422, and with 5 to 7 most runs refused searches.

## Each change

The shares are of a shard process's profile, in a cluster of an eighth or a sixteenth of the size, from one run each.

| Change | Gain alone | Commit |
|---|---|---|
| An outline is made from the sights and the runs' lists. It had read every event, and looked up each blob | On full cores, 21% to 13.5% | 922dd73d |
| Deriving sights keeps its state on the stack | 6.9% to 4.9%, in the same pair of runs | 49a80a16 |
| Six outlines are kept, and not two. On full cores searches are spread over many epochs, and made the same ones again and again | Not timed alone. With the first row, 10% to 6% on calm cores | 9802bc52 |
| Huge pages for the code. A binary that Go has just linked has them here, and one that was written in small pieces doesn't | Side by side, 3 to 7% of each role's CPU. The benchmark's binaries gain nothing | e7354437 |
| Pools of buffers between 32 KB and 1 MB. Each tick of that size had cleared a megabyte, at both ends | Those were a ninth of the gateway's garbage. It now collects 36 times in a run, and not 45, with others' changes too | ec46f211 |
| Reader lists are merged without a seek each; a sieve is signed without the extractor's tables | Not timed. They had taken up to 3% and 2% | a2cbe2f9, 2e7784fc |

In all, the shards take about 16 cores. [Another page](earlier-wide-runs.md#real-shard-processes) has the runs.

## What failed

I took the tail for bursts of staging, since a tick brings all processes their pushes at once.

| Try | Result |
|---|---|
| A process with part of a core gives upkeep only what searches leave of that, and the streams' ticks drift apart (b235f23b and a4da25c8, reverted by b954938c and 1e15657f) | A p99 of 105, 109 and 75 ms, against 107 and 96, for one more core |
| Upkeep always yields its thread, or never, by turns of half a second | Two runs at a third of the size disagreed |
| Shard processes at nice 10, by turns | The gateway's threads waited a third less and the shards' more. Searches gained nothing |
| The kernel's shortest time slice for the gateway and the catalog, or short ones for all, by turns | In two runs, a p99 of 71 and 73 ms; 75 and 71; and without, 102 and 66 |

## Many repositories

With 60,000 repositories and four replicas in each process, nothing in the profile followed the number of repositories. Making the caller's sights took 15%, and 10 to 16% on real machines with 225,000. That follows the private files that the caller reads in a shard.

## What limits it now

No function takes over 4% of a shard process. On real machines a call takes about 0.3 ms: a fifth of the process opens posting lists, a tenth or more makes sights, and 8 to 10% compiles the query.
Five times the peak would need about 0.2 ms, in 0.4 cores. Next would be to compile a query once in its gateway, and to find a caller's reader lists once for a run, where each segment now seeks them again.

On one machine, the gateway also stops for about 5 ms in each of its three collections a second, and for 20 to 35 when the host takes cores away. More room for its garbage wasn't tried at this width.

## The last runs

These were on a calm machine, in turn, and it was agreed beforehand that they would decide.

| | p50, ms | p99, ms | Shards' cores | Given up |
|---|---|---|---|---|
| 27a8d580: 2,000 shards in 64 processes, at the whole peak | 21, 19, 22 | 98, 87, 81 | 16.5 to 17 | None |
| 3d6f28c: 480 shards, with 150 pushes a second | 6.5, 6.6, 7.3 | 21, 23, 27 | 12.7 to 13.5 | None |

So the first target is met, with little room. The second is missed: 483bcdae gave 32, 26 and 29 ms, on 11 cores, where half of the first release's would be 12. The two sides had different load generators, since today's can't drive 3d6f28c, and they didn't run in turn.
