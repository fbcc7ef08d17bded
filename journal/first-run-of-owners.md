# Owners of ranges on real machines

## The question

**Do owners of ranges, hedges and packers behave on a real network as they do on one machine?** If not, where does the time go?

One machine of 32 cores can't say:

- With 125 real shard processes its cores are full, so every wait there is a wait for a core.
- The stand-ins charge a fixed cost for a packet, which was fitted to d26cf91's collapse. Their tail is set by their own hosts' garbage collection.
- Garage has only run beside the gateways, on three hosts. Each write is confirmed at every endpoint, and there are 14.
- A partition or a power cut can't be staged.

The targets on one machine aren't met yet, so this isn't the run at full width with 215 GB.

## The smallest cluster that answers it

Half the width, at the whole rate: 1,008 shards in 504 processes, with 8 gateways. An owner then has 31 routes and a part of every wide search, as it has with 16 gateways at full width, and a shard process gets the same calls.
What differs is that a search waits for the slowest of 252 pairs and not of 500, and that each shard gets twice its share of the pushes. A small corpus is enough to study packets.

| Machines | Cores each | Run |
|---|---|---|
| 63 | 4 | 8 shard processes each |
| 8 | 4 | A gateway |
| 3 | 4 | A catalog and an etcd member |
| 14 | 2 | Garage |
| 3 | 4 | `spur-lab` |

## The answer

**They do, and nothing collapsed under traffic. The goal is still missed, and a power cut found a collapse that no test had.**
This is 01608fa4 with default flags, `--repos 40000` (3.8 GB unique), signed-in callers and 5% weak regexes. Each row is one run, with the three clients' samples merged.
Packets pass through tunnels that use the machines' cores, with a round trip of about 2 ms, and processors differ up to twofold. No search was given up, and no answer that the load checks was wrong.

| | p50, ms | p99, ms | Acknowledged, p99 | Searchable, p99 |
|---|---|---|---|---|
| Searches alone, 24 s | 39 | 78 | | |
| The peak, 40 s | 53 | 137 | 0.55 s | 1.1 s |

The import took 28 s for 2.7 million files until they were searchable: 97,000 files and 136 unique MB a second. That is too short to show a steady rate, and its limit wasn't profiled.

| p50; p99 in ms, in the gateways | Searches alone | The peak |
|---|---|---|
| The catalog begins a search | 8.6; 27 | 7.4; 30 |
| A part waits for its departure | 3.7; 7.9 | 3.9; 10 |
| The hop to an owner and back | 2.3; 7.9 | 4.4; 28 |
| A departure's calls | 7.1; 22 | 11; 45 |
| One call: inside its handler | 0.2; 1.9 | 0.2; 3.2 |
| One call: outside it | 3.9; 13 | 5.2; 27 |
| The round, which is its slowest part | 20; 44 | 35; 93 |

Shards hardly count at this size: a process used 0.12 cores. A gateway used 1.0 of its 4, and two of their machines lost 37% and 20% of their CPU to other tenants. Every wide search waits for every owner, so those two may have set the tail. One run can't separate that from the pushes' own cost.

### Faults at the peak

Each lasted 10 s, with the checker beside the load. The eighth gateway got no requests from the load.

| | p50, ms | p99, ms | Acknowledged, p99 |
|---|---|---|---|
| Calm, before and after | 53, 43 | 130, 106 | 1.3, 0.8 s |
| A shard machine is paused | 49 | 148 | 0.7 s |
| The eighth gateway hears nobody | 47 | 167 | 0.9 s |
| It sends 200 ms late | 53 | 134 | 0.6 s |
| The leading catalog and etcd member lose power | 52 | 159 | 3.4 s |

### A power cut on every machine

The cluster didn't come back in six minutes, even when its shard processes were paused and let go one machine at a time. [The bug's page](bugs/power-cut-starved-the-catalogs.md) has the cause and the fix.
So the checker never finished its closing pass, and **this run says nothing about what survives a power cut,** nor gives the checker's verdict on the faults above.

## The second question

**With the shared reader, does that same cluster come back from a power cut, and does the checker find every acknowledged push?** One machine can't drop unsynced writes on every disk at once, nor show what 2,016 replicas' reads do to Garage on 14 hosts.
The test that failed is repeated with the same machines, corpus, load and faults.

**The catalogs stayed calm, but a third of the shards were still missing after three minutes** (5822ca11). The feeders had swamped the store. Restarting the gateways with a bound on their reads brought it back, and the checker then found no broken promise in 1,147 pushes and 12,539 pages.
A second cut showed that a bound alone wasn't enough. The checker's pass after that one didn't finish.

## The third question

The second run got further, and then swamped the store. **With a line of reads in each feeder, does the same cluster come back by itself?** The limit is Garage's rate on 14 hosts that have just started, which one machine can't show.

**Yes: every shard was serving 30 s after the machines were started again** (4749affa). That is one cut, 15 s after the load had ended. The checker found no broken promise in 1,667 pushes and 17,188 pages, through the four faults and the cut.

## The three runs' waits

Each run had other machines, so the differences aren't the commits' alone. Each cell is p50; p99 in ms, and no search was given up.

| | 01608fa4 | 5822ca11 | The third |
|---|---|---|---|
| Searches alone | 39; 78 | 30; 55 | |
| The peak, for 40 s soon after the import | 53; 137 | 35; 80 | 36; 81 |
| Its pushes' p99: acknowledged; searchable | 0.55; 1.1 s | 0.53; 1.0 s | 0.60; 1.0 s |
| The peak beside the checker, before any fault | 53; 130 | 47; 117 | 41; 261 |
| A shard machine is paused | 49; 148 | 40; 93 | 45; 239 |
| A gateway hears nobody | 47; 167 | 39; 137 | 47; 231 |
| It sends 200 ms late | 53; 134 | 72; 209 | 38; 94 |
| The first catalog and etcd member lose power | 52; 159 | 49; 132 | 38; 96 |
| After the faults | 43; 106 | 37; 98 | 38; 84 |
| The peak beside the checker, just after recovering from a cut | | 51; 237 | |
| The import, until searchable | 28 s | 28 s | 24 s |

The third run's p99 was above 230 ms for 45 s, from before the first fault. I don't know why: the first checkpoints, the checker and other tenants are all candidates. So **the two results of 80 ms don't show that the goal is met,** even at this size.
The first catalog led before the faults in the first run; that wasn't checked in the others.

## For the next run

- Hold the peak for ten minutes, with and without the checker, and record each gateway's stolen time and the checkpoints beside it.
- Cut the power under load, and with the large corpus. A feeder reads about 100 bundles a second from Garage, and a read that waits in line for 30 s fails.
- Five times the searches, dead pairs and the full width weren't tried.
