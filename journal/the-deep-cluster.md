# The deep cluster

## The question

**Do full shards import, merge, serve, fail and come back side by side, each on one core and 4 GB? And what would a search of 2,000 of them wait?** One machine has room for two such shards, and its page cache and disk are shared. So this takes 32 shards on 64 small hosts. [The scripts](../deploy/lab/README.md) run it.

A second cluster of 16 small hosts asks whether the new files survive a real power cut, and whether 5d20ddae upgrades in batches on separate machines. Killing processes drops no unsynced write.

## Taking 32 shards for a part of 2,000

| Option | |
|---|---|
| The gateways' own traffic, thinned (`load --as-part-of`) | Every answer is checked, and all of the product runs. But up to 64 shards get no sample and no cut-off, and each is asked for eight files with lines, where one of 2,000 is asked for three and sends lines for two. The cut-off [is worth](shard-summaries.md#each-change) a quarter to a half of a call's CPU, so this overstates a shard's load. It understates the wait for the slowest |
| A flag that makes gateways pretend | It would put a switch for tests into every search, and the page would be wrong |
| The two ends of `shard run --cut-offs` | They differ by half, and the truth is in between |
| Cut-offs from an earlier pass on the same replicas | That pass warms the cache for just those queries |
| **One twin plays the sample** (`shard twins`) | A gateway's sample has 36 shards, so 32 give about its cut-off. The other twin's cache sees each query once |

The projection can't take the slowest of 2,000 from 32 calls. It splits each call into its search's median and an excess, and draws 2,000 excesses from all searches of about that cost. It hedges at twice the median or 3 ms, and at most one call in ten.
It takes calls as independent, so it misses stalls that twins share, and the load of hedges. A client's own pauses count as the shards'. A further round is as measured on 32, which is too short.

## Is the text like real code?

One replica held PostgreSQL and Django, 199 MB, and was asked terms from Git and Rails. Another held 182 MB of generated text, and was asked terms from other generated text. Both were aged by 3%, and had 42 MiB of cache. `shard engine` timed 2,000 queries after as many others, with two seeds.

| For each query | Real | Generated |
|---|---|---|
| CPU, ms | 0.16 to 0.17 | 0.16 to 0.17 |
| Candidates' text that was verified, KB | 2 to 3 | 2 to 4 |
| Reads | 2.3 to 2.5 | **4.2** |
| Hits | 0.10 to 0.11 | 0.21 to 0.22 |

Reads are 1.75 times real code's, which misses the goal of 1.5, on the side that overstates the cost. Generated repositories share one vocabulary, so their terms occur more often in each other. That is a fiftieth of a full shard, and nothing larger was compared.

## The import

One core's indexing sets its time, whatever the number of shards, so fewer shards only make it cheaper. The generator's usual shape fits: 104,000 repositories of 120 files have 20 GB of unique text at 13 million locations, for two shards.

| Of a Xeon with several times as much work as cores, at 909f68f7 | CPU for a unique byte |
|---|---|
| A replica, with its locations and merges, over its first 2 GB | 165 to 275 ns. Compressing took 2.7 times as long as [on a quiet EPYC](cost-of-indexing.md) |
| A gateway | 42 to 48 ns |
| A loader | 30 ns |

Bundles took 0.32 of the unique bytes. Checkpoints during an import would store most text several times, so the shards take none until they are restarted. That is no user's setting, and neither is the store's single copy.

**The first try failed.** With shards as the limit, one large push lost its turn to others for ten minutes, and the loader gave up. It now keeps trying. `spur push` gives up after five minutes.

Aging by ordinary pushes would take about a million of them. `corpus age` joins a repository's revisions into one push of at least 64 files, which leaves the same files as the corpus expects at that revision.

## What reading the code foretold

- A checkpoint goes at 8 MiB a second, so a full shard's first takes 20 minutes. The same goroutine saves the replica, which therefore isn't saved meanwhile.
- A full shard's turn comes every 30 minutes, however much was pushed. At the peak that leaves 25 MB to replay, but after an import it can be gigabytes.
