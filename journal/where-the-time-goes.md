# Where the time goes at the full width

**[The last visit](#the-last-visit-92d8f668) missed every target of speed.** At the peak, machines are half idle, and a search waits for the slowest of them. Past it, the shards' CPU for a call sets the capacity. Adding a third replica flooded the store.

All runs had 2,016 shards with two replicas, in 1,008 processes on 126 machines of four cores in three zones, with 15 gateways, and 29 million generated files. Flags were the defaults, callers were signed in, and 5% of weak regexes were added.
Packets pass through tunnels that use the machines' cores. Other tenants took 0.1 to 0.6 of the median machine's four cores, and 1.3 to 2.6 of the worst one's. **That differs more between visits than any change of ours,** so compare figures only within a visit.

## The first visit: 1c6e3c90

The questions were what a bare fan-out takes, what the machines do at the peak, and whether [relays](relays-or-owners.md) beat owners on real machines. One machine can't say what a packet or a stall costs there.

| How long it took | p50; p99, ms | The limit | How we counted the limit |
|---|---|---|---|
| A search at the peak, for 50 s | **69; 354** | 15; 50 | The floor's round, a round trip of 3 ms each to the client and the catalog, and 0.3 ms of work |
| Its round | 55; 171 | 9; 44 | `spur-lab floor` on the idle machines: 340 rounds a second of 63 empty calls, hedged after 5 ms |
| That floor with no hedges, as without a zone | | 17; 110 | |
| That floor beside the peak, in the second visit | | 17; 55 | 120 rounds a second, hedged after 8 ms |
| A push's acknowledgement | 429; 1,145 | 190; 590 | One write to the store and one append, as they were measured |
| The import | 177 s | 91 s | The gateways' measured CPU, on all of their cores. The shards' would take 62 s |

| Phase | Half had finished | 90% | The last, or the slowest 1% |
|---|---|---|---|
| A search begins, ms | 5 | 19 | 52 |
| A part's way to its owner and back | 5 | 16 | 45 |
| Its wait for a batch | 5 | 10 | 16 |
| One call, outside its handler; inside | 6; 0.2 | 15; 0.8 | 36; 5 |
| All of a part's 34 calls | 13 | 31 | 72 |
| A part | 25 | 51 | 101 |
| The round, which is the slowest of 15 parts | 55 | 97 | 171 |
| Names | 0.2 | 10 | 34 |
| A push is stored; is accepted | 263; 185 | 437; 392 | 706; 1,126 |
| The six loaders end, s | 157 | 164 | 164, and all is searchable at 177 |

These are shares of the median machine's four cores, from `/proc/stat` each second. The kernel's share is mostly packets.

| Machine | Computing | In the kernel | Waiting for its disk | Taken by its host | Idle, waiting for calls | Packets a second, in; out |
|---|---|---|---|---|---|---|
| A gateway at the peak | 18% | 24% | 0 | 10% | 44% | 7,400; 9,100 |
| A shard machine at the peak | 19% | 9% | 0.3% | 6% | 66% | 800; 930 |
| The leader's at the peak | 29% | 21% | 0.3% | 1% | 48% | 4,500; 5,700 |
| A gateway in the import | 30% | 26% | 0 | 8% | 37% | 9,600; 11,300 |
| A shard machine in the import | 27% | 14% | 1% | 5% | 52% | 970; 1,100 |
| The leader's in the import | 52% | 26% | 0.3% | 4% | 18% | 6,500; 8,500 |

So at the peak machines mostly wait for each other. The import waits for the store (640 ms a push) and for the leader (790 ms), whose entries take 63 ms to apply and 40 to append.
The leader's 1.1 cores at the peak are mostly reads: 30% for searches and hints, 13% for garbage, 7% to apply entries, 6% to tell witnesses and 5% to decide.

| Gateways | Searches alone | The peak | A zone lost for 25 s of 60 |
|---|---|---|---|
| Owners | 57; 236 | **69; 354** | 5.8% given up or lacking shards |
| Relays on shard processes (53004924) | 76; 1,112 | 80; 447 | 9.2% |

**Relays lost.** They took 1.37 cores of each shard machine, against 0.95, since no call is batched. A gateway on a busy host also has to carry all of its own packets. Their ramp wasn't run, for a fault in our script.
With owners, good answers peaked at 940 a second, and fell to 609 of 1,855.

## Why the last were last

The second visit (ca8a4e22) traced every search for 190 s at the peak. Its machines were calmer, and it gave 59; 206.

| The slowest 1% of searches | Share |
|---|---|
| Found nothing, and then made up to four more rounds for a hint about their path | 67% |
| Had a sample round first | 18% |
| Had one round | 13% |

| The slowest 7% of parts, of which most rounds have one | Share |
|---|---|
| The median call was slow too, so the owner's machine or its packets | 43% |
| A hedge was sent, and one of the twins answered | 36% |
| One process had more work | 11% |
| No hedge was sent, mostly for lack of budget | 10% |

Past the peak it is always a few slow machines. At 800 searches a second, three pairs were the last in a third of the slowest parts. **With a zone lost, one machine that had lost half of its cores, and its twin, was the last in 59% of all rounds.**
Its eight processes needed more CPU than it had, so its line grew until searches timed out. No hedge or choice of replica can help there. Only a cheaper call or a third replica can.

For about six seconds after a zone's return, 20 to 280 answers in each run lacked a few shards, and said so. We suspect the returning gateways, whose links come back one by one, but didn't trace it.

## Each change alone

The settings were switched at random every two seconds, and we fitted each one's effect on those slots' quantiles. Margins are one standard error.

| Setting | Second visit: p50, ±2%; p99, ±3% | Third (2d64c340): ±8%; ±10% | Kept |
|---|---|---|---|
| **A few shards are asked whether a hint's path is common** | -2; **-12**, for a part of it | Always on in these slots | f5558efd |
| **Noisy gateways own no range** | -4; **-7** | **-24; -16** | 9953d00f |
| A slow replica leaves more turns to its twin | -3; -4 | +11; +1 | No |
| Half the gap between batches | -3; -4 | +14; +1 | No |
| The later a call is, the more of the budget of hedges it may use | +3; +4 | +14; +13 | No |
| Three times the hedges | 0; +1 | | No |
| Hedges at 1.5 times the median | +3; +1 | | No |
| Races at 1.5 times the median part, and four times as many | -1; 0 | | No |
| Answers wait 1 ms for their packet's others, and not 5 | +3; +2 | | No |
| One process forwards a batch's calls for its machine (d37a186e) | | +4; -13 | No |

Three settings that the third visit never switched "moved" by up to 22%, so only its largest effect means much. With no wait for hints, the second visit's p99 in the gateways would have been 151 ms, and not 201.

**Proxies** kept owners and their batches, and sent one packet for each machine. The gateways' packets fell by only 26%, since parts, feeding, narrow searches and acknowledgements are most of them. The shards' machines used the same CPU, and the stand-ins' median rose from 14 to 18 ms. So we reverted them.

## Wrong guesses

- **We took the fan-out for the tail.** Two thirds of the slowest searches were waiting for a hint. No stage counted that wait, since a hint's searches count as searches of their own.
- **We expected most from hedging better.** Every form of it was worth nothing, or less. The machines that are late are short of CPU, and so are their neighbours.
- **We looked for submodules before looking for the path,** to save a round. Over a whole cluster that search costs many times what the other does. It raised the shards' CPU by half, and spoilt half of the third visit's slots.
- **We hoped to drop TCP's acknowledgements,** which are about a third of the packets. A busy link already has few, and `TCP_QUICKACK` changed little on an idle one.
- The model and the simulated machines both had relays ahead at the peak.

## The last visit: 92d8f668

What does the finished design give with default flags: at the peak for ten minutes, through a zone's loss, and past its capacity? And does a third replica carry the loss of a zone, as the traces suggest?
[The manual](../docs/performance/width.md) has each target beside its figure. This was one run, of 322 core-hours, with the checker beside each load. The tables are from `deploy/lab/times.py`.

| How long it took | Measured | The limit | How we counted the limit |
|---|---|---|---|
| A search at the peak: p50; p99, ms | **135; 622** | 15; 50 | The first visit's floor. It wasn't measured again, and these machines were noisier |
| A push's acknowledgement, ms | 502; 1,513 | 214; 779 | One write to the store and one append, as they were measured |
| Good answers a second, of 3,000 offered | 875 | 1,840 | The shard processes' measured CPU, on all of their cores |
| The import | 257 s | 90 s | The catalogs' and etcd's measured CPU, on all of their cores. The shards' would take 83 s, and the gateways' 82 |

| Phase | Half had finished | 90% | The last, or the slowest 1% |
|---|---|---|---|
| A search begins, ms | 9 | 30 | 91 |
| A part's way to its owner and back | 8 | 29 | 87 |
| Its wait for a batch | 7 | 15 | 22 |
| One call, outside its handler; inside | 9; 0.2 | 22; 1.0 | 62; 8 |
| All of a part's calls | 25 | 73 | 207 |
| A part | 45 | 108 | 248 |
| The round, which is the slowest part | 107 | 234 | 463 |
| A push is stored; is accepted | 298; 136 | 508; 265 | 909; 735 |
| The import's loaders end, s | 240 | 245 | 245 |
| Its shard machines end, s | 255 | 256 | 257 |

These are shares of all of a role's cores. Computing is our processes' time, with their system calls, so it isn't the first visit's column.

| Machines | Computing | Other work, such as sending | On disk | Taken by other tenants | Waiting | Busy: median; most |
|---|---|---|---|---|---|---|
| Shards at the peak | 30% | 4% | 1% | 16% | 50% | 48%; 87% |
| Gateways at the peak | 27% | 18% | 0 | 21% | 35% | 65%; 83% |
| Catalogs and etcd at the peak | 38% | 11% | 0 | 12% | 39% | 62%; 66% |
| The store at the peak | 17% | 15% | 3% | 14% | 51% | 45%; 67% |
| Shards at 3,000 a second | 47% | 5% | 0 | 11% | 36% | 61%; 94% |
| Gateways at 3,000 a second | 40% | 24% | 0 | 12% | 24% | 76%; 84% |
| Shards in the import | 32% | 3% | 1% | 13% | 50% | 46%; 90% |
| Gateways in the import | 32% | 17% | 0 | 15% | 35% | 62%; 78% |
| Catalogs and etcd in the import | 36% | 9% | 0 | 21% | 33% | 56%; 88% |

**The busiest were on slower machines.** Three of the four busiest shard machines at the peak lost 48 to 61% of their cores to other tenants, and used 0.76 to 1.05 times the median one's CPU. The busiest gateway lost 61%. Searches weren't traced, so only the second visit shows that such machines are the last.
The import has no tail. Its mean push waited 819 ms for the store, 795 to be accepted and 229 to be resolved. The leader changed once in it, with no fault staged.

**The peak was twice as slow as in the first visit, and the import took 45% longer.** Other tenants took over twice as much. But the peak also had the checker and ten minutes of pushes, and the code had changed. One run can't tell these apart, so a regression isn't ruled out.
The ten minutes' p99s were from 434 to 919 ms, with no trend. Pushes never all stalled: the worst second's acknowledgements had a p99 of 4.0 s, and no catalog logged that it waited for its disk.

**Overload no longer feeds itself.** Good answers stayed between 776 and 943 a second from 1,050 offered to 2,400, and were 875 of 3,000. They took about 0.55 s at p50.

**A zone's return was worse than its loss:** 5.2% were given up, against 3.8%, and 1,200 of them in its first five seconds. The zone held both the catalogs' leader and etcd's, since we had moved the former there 30 s before the cut. The peak's checker was still making its closing pass.
db019314 and 7c0db0a2 change how a silence is judged, and came after this build.

### A third replica flooded the store

| After `spur resize --replicas 3` | |
|---|---|
| Shards that had any checkpoint, 22 minutes after the import | 916 of 2,016 |
| Shards with three replicas after two minutes, with no load | **None** |
| The median store machine meanwhile | 90% busy, sending 67 MB/s, against 46% and 11 at the peak |
| Garage's lines of `Could not reach quorum`, a minute | About 70,000, against at most 70 at the peak |
| Searches given up in 15 s of the peak, before any fault | **21%** |
| The leader's zone was then cut off for 45 s. From 10 s later until a minute after its return | **96% given up** |
| Shards serving, by the status, about 90 and 100 s after its return | **1,524, and then 605** |

The new replicas began at once: 914 logged a restore within ten seconds. Those with no checkpoint, or an old one, evidently replayed the import's bundles: on ten machines, 99.6% of the retries in the first two minutes were for bundles from the log's first 1,300 positions, and at the end all were.
Nearly all of those reads ran out of time and were tried again. Pushes then failed on the same store, and the gateways were 95% busy.
We gave the machines back then, so it is unknown whether the cluster recovers. Neither the checker nor the load had ended, so there is no verdict on those answers.
Our script should have waited for the resize, or skipped the fault. So **what a third replica is worth remains unmeasured.**

## What stands in the way

1. **A search waits for the slowest of 126 machines and 15 owners.** A call spends 0.2 ms in its handler and 9 outside it, and the round takes 107, while shard machines are half idle. The floor's p99 beside the peak was 55 ms for one round on calmer machines, and a search has three more round trips.
2. **A call takes 0.5 ms of a shard process,** even past the capacity. 2,000 searches a second would take all 504 cores. The slowest machines have half of theirs, and were 94% busy at 875 a second, with the median at 61%. It must fall to about 0.15.
3. **Gateways are next.** At 875 a second they were 76% busy, and a quarter of their cores went to work outside our processes, such as sending 13,000 packets a second each.
4. **A resize's new replicas all start together,** and replay the log from the store where a twin has the finished files.
5. The import waits for the store and the leader, at 0.8 s a push each, while every role is a third to a half idle.

## On one machine, across the same changes

These ran in turn on 32 cores with nothing else of ours. Cells are the search p99 with writes, in ms.

| | 909f68f7 | 7c0db0a2 |
|---|---|---|
| `width real --repos 2000 --duration 10s --processes 4 --shards 48` | 52, 54, 59 | 51, 44, 45 |
| `width stand-ins --duration 8s --repos 600` | 260, 249, 251 | **262, 273, 288** |

The stand-ins' tail was longer in each pair. We suspected the pushes' least rate, which 1893e519 put back from 9 to 25 a second for each core, so we ran that commit beside 7c0db0a2.
They gave 294, endless, 211, 420 and 244, against endless, 380, 214, 373 and 229. Those followed the time that the host kept the cores waiting, from 1 s for the best to 78 for the worst, and not the commit. So the cause is unknown, and may be noise.
