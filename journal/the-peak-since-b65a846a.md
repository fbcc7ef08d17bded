# The peak on real machines since b65a846a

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

## The third visit: the full width

Since the first visit, searches begin at followers, late parts are raced only if their owner may be the cause, brief calls pass long ones, slow twins trade their shards, and liveness and overload each have one judge.
None of that has run at the full width, and only hundreds of machines have the slow pairs and the zones that it is for. The cluster is that of [the last wide runs](a-thousand-machines.md).

1. What are the peak's p99 over ten minutes, and the floor's, with the checker running?
2. What does 8b12b132 give on the same machines just before?
3. Does a zone's loss or return still cost shards or searches?
