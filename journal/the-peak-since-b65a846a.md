# The peak on real machines since b65a846a

**At the full width the peak's p99 was 110 ms for three minutes, against 161 for the code before on the same machines. The goal is 100 for ten.** A lost zone no longer cost any answer a shard. Full shards cost as much CPU as before.
[What stands in the way](#what-stands-in-the-way) is at the end. Each figure is of one run. Packets pass through tunnels that use the machines' cores, and processors can differ twofold.

## The first visit: what do gateways and catalogs do at the peak?

[The last wide run](a-thousand-machines.md#the-third-run) found that beginning a search was much of the tail, and that the catalogs were the busiest role. It kept no profile, and many fixes have come since.
One machine can't say what those roles spend on packets, or what a search's steps wait for between real machines.

The smallest cluster that answers has all of the full width's gateways, catalogs, store and clients, under the whole peak. It has a fifth of its shard machines and corpus: 432 shards on 99 machines of one core.

It ran 8b12b132 once, for 28 core-hours. The machines were calm, and each shard took 4.7 times its share of the pushes and of a page.

| At the peak, for 75 s, in ms | p50 | p90 | p99 |
|---|---|---|---|
| The floor: a round of empty calls, hedged | 6 | | 14 |
| A search, as its client saw it | 31 | | **173** |
| It begins | 3 | 9 | 16 |
| A part's way to its owner and back | 2 | 4 | 8 |
| Its wait for a batch | 3 | 6 | 8 |
| One call: outside its handler; inside | 4; 0.4 | 9; 2 | 21; 12 |
| All of a part's calls | 11 | 23 | 84 |
| The round, which is the slowest part | 22 | 45 | 169 |

| Machines | Computing | Other work, such as sending | Taken by other tenants | Waiting |
|---|---|---|---|---|
| Shards | 39% | 9% | 2% | 49% |
| Gateways | 12% | 10% | 1% | 77% |
| Catalogs and etcd | 22% | 14% | 10% | 54% |

The leader served 2,065 calls a second on a whole core, and each follower 618 on half of one.

**The tail came in spells of a second.** In a calm second the slowest search took about 90 ms. In the worst seconds, the machines of one range were full together with their twins, and received two to three times their usual packets.
One of them lost 30 to 70% of its core to other tenants, and others were merging. We read that as the other gateways racing a late owner, and so doubling the load that had made it late. That wasn't traced.

## The second visit: what do full shards gain?

[The last deep run](the-deep-cluster.md#the-third-run) projected a p99 of 409 ms over 2,000 full shards, and 3.2 core-seconds a search. What are those now, beside 8b12b132 on the same replicas and the same searches?
One machine's page cache hides the disk, and it has no room for twelve pairs of full replicas. The cluster and the load are that run's.

It took 151 core-hours. 8b12b132 imported 102 GB in 636 s, with a limit of 315 by the shards' CPU. In each of four readings during it, two or three of the 24 replicas were behind their twins.
The aging was refused after 10 of its 17 GB, for lack of room on disks of 24 GB that were half free, so a shard had 9.4 GB. From then on most replicas warned, thousands of times, that they had no room for their log of slices.

| In this order; p50; p99 in ms | 8b12b132 | 7f22f65e | 8b12b132 again |
|---|---|---|---|
| One call, at 150 a second with cut-offs | 4.7; 29 | 4.2; 16 | 5.3; 24 |
| The wait projected over 2,000 shards | 69; 175 | 38; **85** | 51; 130 |
| A call's CPU then, with upkeep; its reads | 2.5; 5.5 | 1.9; 1.1 | 1.8; 0.8 |
| The same projection at 600 calls a second | All given up | 328; 754 | |
| A call's CPU then; its reads | 1.75; 3.8 | 1.35; 0.7 | |
| The peak through gateways for 60 s, with new searches | 24; 108 | 27; 129 | |
| Its alternations | 34; 330 | 41; 392 | |
| A call's CPU then; its reads | 2.2; 6.5 | 2.2; 6.6 | |

**The 85 ms doesn't show the goal.** We gave each build the same searches, and dropped the kernel's cache in between. But the later two runs made a fifth of the first one's reads, evidently since a restarted replica reads back the pages that it had cached.
So only the last two columns compare: a third off the projected p99, though other tenants took more in the last, and no CPU saved. With new searches through gateways there was no gain at all. The checker didn't run, and the load found no wrong answer.

## The third visit: the full width

Since the first visit, searches begin at followers, late parts are raced only if their owner may be the cause, brief calls pass long ones, slow twins trade their shards, and liveness and overload each have one judge.
None of that has run at the full width, and only hundreds of machines have the slow pairs and the zones that it is for. The cluster is that of [the last wide runs](a-thousand-machines.md).

1. What are the peak's p99 over ten minutes, and the floor's, with the checker running?
2. What does 8b12b132 give on the same machines just before?
3. Does a zone's loss or return still cost shards or searches?

It took 302 core-hours, with 96352b30. The clients' list of gateways took the zones in turn, which earlier runs may not have done.

**The trades of [slow twins](slow-twins.md) broke the first import.** Nineteen began during it. Their new replicas copied a twin within a second, and then had to read every pending slice from the store: 13,000 in one process, at about five a second.
After eight minutes 3,500 pushes were still pending, and 150 shards had one serving replica. Restarting the catalogs and the shards changed nothing. So we emptied the cluster, and ran the rest with trades taken out of the leader. That left time for 185 s of the peak, and not 600.

| How long it took | Measured | The limit | How we counted the limit |
|---|---|---|---|
| A search at the peak, with the checker: p50; p99, ms | **40; 110,** and none of 86,519 given up | 19; 35 | The floor's round, and 3 ms each to the client, the catalog and the owner |
| Its round | 27; 64 | 10; 26 | The floor on the idle machines |
| The same search with 8b12b132, for 40 s | 38; 161 | | |
| A push's acknowledgement | 369; **1,124** | | |
| The same with 8b12b132 | 332; 624 | | |
| The import of 99% of the corpus, s | 227 | 76 | The shards' measured CPU, on all of their cores |

8b12b132 ran last, from 15 s after its traffic began on restarted processes, and with no checker. The new code's seconds 15 to 55 had 40; 104, and pushes 339; 912. So pushes may have become slower, or the store was still busy with the import's checkpoints.

| Phase, ms | Half had finished | 90% | The slowest 1% | That with 8b12b132 |
|---|---|---|---|---|
| A search begins | 4 | 12 | 30 | 36 |
| Its sample | 0.2 | 10 | 31 | 24 |
| A part's way to its owner and back | 3 | 6 | 12 | 35 |
| Its wait for a batch | 4 | 8 | 11 | 11 |
| All of a part's calls | 9 | 16 | 30 | 41 |
| The round, which is the slowest part | 27 | 42 | 64 | 111 |
| Lines | 0.1 | 0.2 | 12 | 20 |
| Names | 2 | 7 | 19 | 22 |
| The import's shard machines end, s | 221 | 224 | 227 | |

These shares are of the whole 326 s of traffic, with the zone's loss.

| Machines | Computing | Other work, such as sending | Taken by other tenants | Waiting |
|---|---|---|---|---|
| Shards | 22% | 6% | 2% | 70% |
| Gateways | 23% | 20% | 6% | 51% |
| Catalogs and etcd | 35% | 11% | 11% | 42% |
| The store | 18% | 18% | 5% | 57% |

**The spells were gone.** Spans of 10 s had a p99 of 88 to 134 ms, after the first. Of the parts, 0.03% were raced, where one gateway of the first visit raced 3%. Of the rounds that began provisionally, 97% held.
We then ran the floor beside the peak for 8 s. It had 36; 156, and the searches of that span a p99 of 402 ms, with 17 refused. Those seconds aren't in the figures above.

| A zone without the leader was cut off for 45 s | Search p50; p99, ms | Given up | Lacking shards | A push's p99, s |
|---|---|---|---|---|
| The 50 s around its loss | 79; 1,101 | 0.88% | None | 2.5 |
| The 64 s from its return | 56; 765 | 0.50% | None | 2.0 |
| Both | 67; 828 | 0.67% | None | 2.4 |
| Both, with 9e64ed21 on other machines | 71; endless | 1.7% | 7 | 17 |

Of the 351 searches that were given up, 189 got 503, as far as we looked from gateways that were cut off, which the clients went on asking. 82 were refused at the return, and 80 ended with `budget`. The checker found no broken promise in 2,841 pushes and 47,861 pages.
Half a minute after the return the p99 was still 284 ms. We didn't trace that. Neither 2,000 searches a second nor a resize was run.

## What stands in the way

1. **The round is 2.5 times the floor's, and steps in a row add 46 ms at p99.** A part takes 17 ms at the median, of which the owner's hop and batch are 7. A search also begins, may take a sample, and may fetch lines and names. Each of those has a p99 of 12 to 31 ms. Machines are half idle, so only fewer steps help.
2. **Gateways have little room for packets.** They spend as much outside our processes as inside. The floor's 18,000 further calls a second were enough to triple the p99.
3. **A call still costs 0.7 ms of a small shard's process, and about 2 of a full one's,** with upkeep. That is 3 to 4 core-seconds a search of full shards, where the goal is 0.6. See [cold calls](cold-calls.md) and [waits for the disk](waits-for-the-disk.md).
4. **Alternations are still the full shards' tail,** at 330 to 390 ms.
5. **No replica can move while much is pending,** so slow twins can't be parted just when an import has shown which they are.
