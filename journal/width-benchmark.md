# A wide cluster on one machine

## The problem

On 2,000 shards in 1,000 processes, on real machines, d26cf91 failed 75 to 81% of the peak's searches. Its eight gateways ran out of packets. Nothing that ran on one machine had shown that,
and a visit to such a cluster costs about 200 core-hours. We wanted the collapse on 32 cores, before changing anything.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| What is real? | The gateways, three catalogs, etcd, the store and the pushes. Only shard processes are stand-ins, and they too listen, take the log and report | Real processes: 125 of them already fill the machine. A test of the fan-out's package alone: it lacks the pushes, which are what tipped the real cluster over |
| Who charges for a packet? | A program on each of a gateway's cores, which runs ahead of it. It reads the gateway's system calls from `/proc`, and spins | A hook in the gateway's sockets. It would be in the released program, and would miss HTTP and gRPC |
| How are answers checked? | Hits are a function of the query's text, so the client works out each page | Empty answers. They are far cheaper to send and merge than real ones |
| How does a stand-in fail? | The victims are started again in a program of their own, which gets real signals | A switch in the handler. The link would go on showing signs of life |

A stand-in does its calls one after another, and sleeps for each: 0.45 ms at the median, log-normal, and one in 100 stalls for 10 ms more on average.

## Calibration

These are on an otherwise idle virtual machine of 32 cores. Eight gateways have two cores each, where the real ones had four. Each cell has two runs of 8 s, with the fan-out of d26cf91.

| Charge for a packet | Searches alone: p50, ms | Given up | The peak: given up |
|---|---|---|---|
| None | 58; 160 | 0; 6% | 58%; 84% |
| **10 µs** | 102; 117 | 0; 2.5% | 32%; 49% |
| 20 µs | 607; endless | 34%; 53% | 61%; 65% |
| The real cluster | 146; 178 | 0.04%; 7.9% | 75 to 81% |

With 10 µs, searches alone are at the edge and pushes tip them over, as they did there. The gateways' cores are then 85% and 95% busy, against 76% and 91%.

**We had expected to raise the charge until it collapsed. It collapsed with none.** A packet over loopback already costs the sender about as much as the charge, and the stand-ins took 13 of the other 16 cores, so
those runs may have been short of CPU on both sides. The stand-ins now run in eight programs of two threads each, and take 10 cores. We didn't repeat the other charges after that.

## The baseline

The benchmark was frozen at 45ea5576, whose fan-out is that of d26cf91. Each cell has three runs of 15 s, in turn with the other row's.

| | Searches alone: p50; p99, ms | The peak: given up | Acknowledged, p99 | Gateways' packets a second, searches alone |
|---|---|---|---|---|
| 45ea5576 | 364, 114, 80; endless, 339, 264 | 67%, 53%, 32% | 19, 17, 14 s | 249,000 to 296,000 |
| ce362052, with named states for peers | 76, 76, 68; 363, 268, 186 | 24%, 40%, 31% | 14, 15, 12 s | 296,000 to 300,000 |

The two don't differ. In the first row's first two runs, the machine's cores waited 76 and 28 s for their host's, and in the other four under 3 s. That wait is the largest noise in all of these figures.

Three things have changed since, none of them in the charge or the stand-ins. The traffic has a fixed seed. A frozen victim is woken after the last search, so that a run ends sooner. And capacity is found with 64 clients for each gateway: with 16,
departures bounded the rate, which flattered the share that an overloaded gateway delivered.

## What it leaves out

- The shards' CPU. A stand-in's packets and pushes cost it no time, and no query is costly.
- A real store and a real network's delay. The store is a folder, so pushes are acknowledged sooner than they would be.
- The tunnels' queue. A charge delays the gateway, and never a packet.
