# Four shards in one process

## The question

Every figure for an unscoped search came from one shard in one process: about 3 core-seconds and 8,000 reads over 2,000 shards. A real machine
holds four shards, and a gateway asks them in one request, which one scan serves. Work on the cost of a search must start from that, or it would claim a gain that was always there.

## Method

`spur-lab shard run` now asks all of a cluster's shards together. `--apart` gives each a request of its own, one after another, to the same process and cache.
`--mix agents` draws 29% alternations and 11% regexes with `.*`.

The process was 5d20ddae's, on one core with 1,450 MiB of cache, which 40,000 other queries had filled. It held 6.6 GB of real code in four shards, with four forks each, 30% private and 3% dead.
So the cache was in a full machine's proportion, but each shard had a sixth of a full one's content. Each run had 3,000 new queries by signed-in users, at 150 a second, beside four shards' share of the peak's pushes.
No cut-offs were sent, and these runs' answers weren't checked. Other work kept the machine's load average at up to 60.

## Results

Three runs of each, in turn.

| Mix | Asked | CPU a query, ms | Reads | p99, ms | Times 500: core-seconds | Reads |
|---|---|---|---|---|---|---|
| Ordinary | Apart | 2.44, 2.35, 2.31 | 14.2, 15.0, 13.7 | 40, 61, 22 | 1.15 to 1.22 | 6,800 to 7,500 |
| Ordinary | **Together** | 1.73, 1.71, 1.64 | 10.2, 11.1, 10.3 | 20, 17, 14 | **0.82 to 0.86** | **5,100 to 5,600** |
| Agents | Apart | 3.14, 2.92, 3.01 | 22.3, 21.2, 22.9 | 51, 43, 42 | 1.46 to 1.57 | 10,600 to 11,500 |
| Agents | **Together** | 2.42, 2.25, 2.23 | 15.4, 16.2, 17.4 | 35, 26, 25 | **1.11 to 1.21** | **7,700 to 8,700** |

Of the agents' 9,000 queries, 4 failed when asked together, and 1 when asked apart. No ordinary one did.

**Asking four together takes 1.4 times less CPU and 1.35 times fewer reads,** and 1.3 times less of both for agents. That is no new work's gain.

We had expected 1.9. That estimate compared four processes with one, and `--apart` keeps one. So its four requests still share a compiled query, a heap, and the processor's caches, and 1.4 is a lower bound.

## What this doesn't show

These core-seconds are for 2,000 shards of 1.66 GB, and not of 10. One full shard alone took [1.6 to 1.8 ms](../docs/performance/shard.md#the-whole-process) at this rate, where one of these takes 0.6 apart.
If the ratio of 1.4 holds there, four full shards cost about 2.4 core-seconds, and with 1.9 about 1.8. That needs 40 GB in one process to settle. The gateway's CPU is in none of it.

The repositories were ARMmbed/mbed-os, illumos/illumos-gate, DragonFlyBSD/DragonFlyBSD, apache/{netbeans, nuttx, hadoop}, mono/mono, aws/aws-sdk-go, u-boot/u-boot, ziglang/zig, qt/qtbase,
microsoft/referencesource, golang/go, dotnet/wpf, moby/moby, tc39/test262, ruby/ruby, scipy/scipy, django/django, bytecodealliance/wasmtime and hashicorp/terraform-provider-google.
Terms came from [the usual eight others](slowest-queries.md#the-shards-repositories).
