# Earlier wide runs

These are of earlier commits, and mostly of one machine. [The manual](../docs/performance/width.md) has the current figures.

Each figure is from [`spur-lab width`](../docs/lab.md#wide-clusters) on a virtual machine of 32 cores. A search that is refused or cut short counts as an endless wait. No answer was wrong.
In the runs marked \*, other tenants took a noticeable part of the machine's CPU.

## Gateways in front of 1,000 stand-ins

    spur-lab width stand-ins bin/spur --duration 8s --repos 600

| Three runs of 5657538f | p50, ms | p99, ms | Acknowledged, p99 | Searchable, p99 |
|---|---|---|---|---|
| Searches alone | 55 \*, 38, 42 | 205 \*, 150, 162 | | |
| The peak | 82 \*, 57, 60 | **285 \*, 241, 229** | 0.26 to 0.40 s | 0.69 to 0.90 s |

The gateways' cores are then about two thirds busy. Stand-ins index nothing, and the store is a local folder, so real pushes would take longer.

## On simulated machines in three zones

    spur-lab width machines bin/spur --repos 600 --mean-files 10 --duration 12s --scenes peak,zone,ramp

Here nine gateways and 600 stand-ins run on machines that differ in speed and stall. Real machines have had about twice this tail. These are three runs of fb9d9e6d.

| Load | p50, ms | p99, ms | Given up |
|---|---|---|---|
| The peak | 321 \*, 87, 87 | Endless \*, **313, 297** | 9.7% \*, none, none |
| The first seconds without a zone | 150 \*, 153, 158 | 779 \*, 673, 750 | None |
| The zone lost | 166 \*, 139, 137 | 616 \*, **530, 521** | None |
| The zone back | 367 \*, 158, 141 | Endless \*, 579, 534 | 18% \*, none, none |
| 1,240 searches a second | Endless \*, 693, 559 | Endless | **63% \*, 43%, 35%** |

The goal through a zone's loss and return is a p99 of 250 ms, and **it is missed.**

## Under faults

Each row is one run of a4a1aeac at the peak, with `--duration 8s --repos 600`. No search was refused or cut short. The goal is a p99 within twice the calm one.

| `--fault` | Calm: p50; p99, ms | Its first 5 s | While it lasts |
|---|---|---|---|
| `pairs-dead` \* | 65; 186 | 105; **525: a miss** | 79; 170 |
| `machine-dead` | 55; 168 | 65; 172 | 67; 162 |
| `machine-slow` | 52; 134 | 57; 150 | 64; 157 |
| `gateway-dead` | 55; 141 | 72; 180 | 77; 222 |
| `gateway-slow` | 51; 125 | 69; 170 | 68; 166 |
| `gateway-cut` \* | 67; 165 | 91; 249 | 76; 218 |
| `leader-dead` | 56; 148 | 60; 158 | 60; 140 |

Searches that meet a pair just after it has died wait until it has ignored pings for a second, since it may only have stalled. The table was measured with a wait of 350 ms.

## Overload

    spur-lab width stand-ins bin/spur --duration 8s --fault overload --gateways 1 --searches 40 --mean-files 4

In three runs of 271dec19, a lone gateway's capacity was 266 to 313 searches a second. Offered three times that, it gave **72%,** 92% and 93%, where the goal is 80%. Five seconds later it refused nothing. [Full shards](full-shards.md) kept about 60%.

## Real shard processes

    spur-lab width real bin/spur --repos 3000 --duration 12s --processes 64 -- --cache-mib 16

Here [the machine's CPU is the limit](one-full-machine.md). **In 64 processes, the whole peak meets its goal only on a calm host.** The rows with 150 pushes have no access changes.

| Processes; shards; pushes a second | Commit | Shards' cores: searches alone; with writes | With writes: p99, ms | Given up |
|---|---|---|---|---|
| 125; 2,000; 150 | 483bcdae | 6.5 to 7.7; 11 to 12 | 69, 69, 64 | None |
| 64; 2,000; 500 | 27a8d580 | 7; 17 | 98, 87, 81 | None |
| The same, less 5 to 7 cores \* | b70adb59 | 6.5 to 8.4; 16 | **537, 660, twice endless** | **0 to 20%** |
| 64; 480; 150 | 483bcdae | 6 to 6.7; 11 | 32, 26, 29 | None |
| 4; 48; 500 \* | bb76cea6 | 1.7; 11 | 46 | None |

At 480 shards, the goal of half of 3d6f28c's p99 **is missed.** That release gave 21, 23 and 27 ms, under 688d9fc's load and in other runs.

## On real machines

This is one run of 5d20ddae at the full width: 2,016 shards with two replicas, in 1,008 processes on 126 machines of four cores, in three zones. It had 15 gateways and 215 GB of generated code, of which 44 GB are unique.
The peak began a minute after the import, beside the first checkpoints and merges.

| Load | Search p50; p99, ms | Given up | Acknowledged, p99 |
|---|---|---|---|
| The peak, for 120 s | 133; **680** | 0.02% | 2.8 s |
| 1,240 searches a second, in a ramp | 1,050; endless | **46%** | 3.3 s |
| The peak, while the leader's zone is cut off for 45 s | 578 or more; endless | **40%** | 7 to 15 s |
| The 20 s after that zone returns | Endless | **59 to 77%** | 3 to 9 s |

### At half the width

This is one run of 5a69809d, with no zones, on 104 virtual machines, with 1,008 shards in 504 processes and 107 GB, of which 22 GB are unique. That is half of the test size in each.
Packets pass through tunnels that use the machines' cores, and processors differ up to twofold. The journal has [the method, and worse runs of earlier commits](the-large-corpus.md).

| Searches a second, beside 500 pushes | Gateways | p50; p99, ms | Given up | Acknowledged, p99 |
|---|---|---|---|---|
| 400, for ten minutes | 8 | **39;** 99.8 | None | 0.99 s |
| 400, for 50 s just after the import \* | 16 | **38; 143** | None | 0.5 s |
| 1,100, for 30 s \* | 16 | 68; 439 | 0.01% | 0.9 s |
| 2,000, for 30 s \* | 16 | **826; endless** | **46%** | 1.2 s |
| 400, with a catalog, a gateway and a shard machine cut off | 8 | 45; 117, and 203 as they return | None | 2.1 s |
| 400, while a shard machine has lost power | 8 | 45; 106 | None | 0.6 s |

The goal at p50 is 30 ms. Four of the ten minutes had a p99 over 100 ms, the worst 119.
At the end every machine but the clients lost power under load, though the store's disks kept their unsynced writes. Answers were complete again 52 s later, and the checker found no broken promise.
