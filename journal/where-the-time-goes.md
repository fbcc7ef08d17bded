# Where the time goes at the full width

**The shards' CPU for a call is now the limit.** It sets the capacity, and a lost zone overloads the slowest machines. At the peak, no one wait dominates: a search is a sum of several maxima.

All runs had 2,016 shards with two replicas, in 1,008 processes on 126 machines of four cores in three zones, with 15 gateways, and 29 million generated files. Flags were the defaults, callers were signed in, and 5% of weak regexes were added.
Packets pass through tunnels that use the machines' cores. Other tenants took 0.1 to 0.4 of the median machine's four cores, and 1.3 to 2.6 of the worst one's. **That differs more between visits than any change of ours,** so compare figures only within a visit.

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

## What stands in the way

1. **A call takes 0.5 ms of a shard machine.** 2,000 searches a second would take all 504 cores, and the slowest machines have half of theirs. It must fall to about 0.15.
2. **The floor's p99 beside the peak is 55 ms for one round,** and a search has three more round trips. On these machines 100 ms is within twice the limit.
3. A gateway on a busy host is slow for its own searches: 102; 519 ms with half of its cores taken. Only a load balancer can avoid that.

## The last visit's question

What does the finished design give with default flags: at the peak for ten minutes, through a zone's loss, and past its capacity? And does a third replica carry the loss of a zone, as the traces suggest?
