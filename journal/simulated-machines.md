# Simulated machines under the stand-ins

This goes on from [a wide cluster on one machine](width-benchmark.md).

## The problem

5d20ddae ran once at the full width: 2,016 shards in 1,008 processes on 126 machines, with 15 gateways in three zones. It failed in three ways, and `spur-lab width stand-ins` showed none of them.

| On real machines | p50; p99, ms | Given up |
|---|---|---|
| The peak | 133; 680 | 0.02% |
| 700 searches a second, and then more | 421; endless | 7%, and good answers never passed 680 a second |
| A zone cut off for 45 s | 578 to endless | 40% |
| The 20 s after its return | endless | 59 to 77% |

A stand-in had a steady core to itself, paid nothing for a packet, and was never behind the log. So a dead zone moved the p99 only from 47 to 64 ms.

## Choices

`spur-lab width machines` keeps the real gateways, catalogs and etcd, from any binary since 5d20ddae.

| Question | Chosen | Not chosen |
|---|---|---|
| How do stand-ins share a machine? | Each books its work on the machine's cores, and sleeps until that would be done | Real CPU, which would need 500 cores |
| How do machines differ? | Twofold in speed. 70% of them stand still for 4% of the time, 24% for 18% and 6% for 40%, in stalls of 20 ms on average. That mix was fitted to the real run's round trips | One slow machine as a fault. The real tail came from all of them |
| What does a packet cost a shard machine? | 100 µs of a core, charged in the connection. So pings and beats stall too | A charge in the handler, which can't tell which calls shared a packet |
| How does a real gateway get such a machine? | A small program stops and continues it, for the stalls and for 24 µs a packet | Spinning on its cores, as `stand-ins` does. Fifteen gateways would need 30 |
| What does a returned process do? | It replays the log at three times the speed of writing, fetches the slices that it lacks, and declines searches meanwhile | A switch that makes it decline, which never ends by itself |
| How is a zone lost? | Its stand-ins, a third of the gateways and the leader are stopped. Clients use the other gateways | A cut. A stopped program's sockets still take bytes, so its return brings old requests |

## Calibration

The first four columns are p50; p99 in ms at the peak. The simulated rows are single runs of 5d20ddae, the last two on 32 cores, whose host was busy in the last.

| | A search's `begin` | A call, outside its handler | An owner's calls | The search | A gateway's packets a second |
|---|---|---|---|---|---|
| Real machines | 6.6; 91 | 6.8; 63 | 22; 173 | 133; 680 | 11,000, calculated |
| 28 µs a packet, 3 gateways, 7 busy cores | 7.2; 81 | 18; 133 | 57; 239 | 153; 434 | 11,100 |
| 7 µs, 9 gateways | 1.8; 18 | 4.4; 54 | 19; 112 | 72; 230 | 14,000 |
| **24 µs, 9 gateways** | 3.3; 43 | 6.7; 68 | 24; 124 | 98; 321 | 13,300 |

So the simulated tail is about half of the real one. The real run began a minute after its import, with checkpoints and merges under way.

## 5d20ddae's figures

    spur-lab width machines bin/spur --repos 600 --mean-files 10 --duration 12s --scenes peak,zone,ramp

The shard machines were then made a quarter slower (`--slowness`), which brings their capacity near the real 680 searches a second. These are three runs of each commit in turn, on 32 cores.
In the first pair the host took about half and a sixth of the machine. Cells are p50; p99 in ms, or in place of an endless p99 the share that was given up.

| | 5d20ddae: first run | Second | Third | fb9d9e6d: first run | Second | Third |
|---|---|---|---|---|---|---|
| The peak | 96% | 87; 270 | 86; 274 | 321; 9.7% | 87; 313 | 87; 297 |
| The first seconds without a zone | 96% | 152; **1.9%** | 240; **8.7%** | 150; 779 | 153; 673 | 158; 750 |
| The zone lost | 97% | 171; 529 | 158; 584 | 166; 616 | 139; 530 | 137; 521 |
| The zone back | 100% | 302; 996 | 183; 649 | 367; 18% | 158; 579 | 141; 534 |
| 700 searches a second | 96% | 244; 820 | 169; 562 | 695; 36% | 343; 4.1% | 175; 633 |
| 1,240 | 98% | **52%** | **36%** | 63% | 43% | 35% |
| Good answers a second there | 26 | 619 | 816 | 476 | 731 | 833 |

fb9d9e6d places twins in both other zones, and [asks no replica that is behind](bugs/a-returning-zone-failed-searches.md). Its p99 at the peak was about a tenth longer in both quiet pairs, and we didn't find out why.

**It shows all three failures, and each more mildly than the real machines did.** The peak's round takes over twice its median part, as it did there. Good answers stop near the real limit, but fell from 700 to 1,240 in only one quiet run of two.
A zone's loss gives up 2 to 9% of searches and not 40%, and its return is slower than the time without it. The zone is gone for only 12 s here, and it was 45.
When the leader's zone is lost, pushes take about 7 s at p99, with either commit.

## What failed, and wrong guesses

- **We meant to run the whole width.** With 15 gateways and 1,008 stand-ins, 26 of the 32 cores were busy at the peak, and 85 to 95% of searches were given up, with a charge of 28 µs or of 7.
  The stand-ins' programs waited 170 ms at p90 for real cores. Nine gateways and 600 stand-ins, with 300 pushes a second, keep the calls and packets of each and take 19 to 22 cores. A search then waits for nine owners, and not 15.
- **Packets first waited in one line with the searches.** A relayed call then passed that line six times. A kernel runs a thread that has just woken within about a millisecond, so now a packet waits at most that long for other work.

## What it leaves out

- In a ramp the real machine is 23 to 26 cores busy, and the stand-ins' own sockets, timers and garbage add to the waits. Each row shows the host's busy cores.
- The store is a folder, and etcd has one member that is never lost.
- A gateway's tunnel doesn't run beside it. Its packets stop the whole program.
