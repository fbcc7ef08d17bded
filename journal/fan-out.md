# Fanning out to 2,000 shards

The probe, the lanes and the window described here are replaced by [one measure of cost](one-measure-of-cost.md), and the relays by [direct calls](direct-calls.md).

## The problem

A search waits for its slowest shard, and at peak 60% of 400 searches a second go to all 2,000. We climbed in four steps
and followed the bottleneck: 2,000 shards in 200 processes on one machine, then 16, 54 and 156 machines of 4 vCPUs. The
machines' traffic runs through user-space tunnels, so a packet costs more than on a real network. The current figures are
in [the run on 3d6f28c](cluster-of-3d6f28c.md).

## Overload made hedging eat the cluster

On one machine with about 15 free cores, 100 searches a second ended with most answers missing 1,700 or more shards.
Every peer looked slow, so the gateway hedged every relay and each relay every process: four times the load. A fixed
limit of 64 searches in flight was far too many there, and too few elsewhere.

- A hedge now costs a tenth of a call's credit, so hedging adds at most 10%.
- The gateway's limit shrinks when plain searches take over 250 ms, and the newest waiter goes first.

With 54 machines pushed to twice their capacity, about 600 searches a second were still answered, and the rest got 429.
The limit has a fault that we left: a gateway whose own network is slow takes that for congestion, and refuses searches.

## A relay on each machine

The design had about 90 relays, each for a range of shards. On 16 machines, 8 of them with 8 shard processes each and 4
of those with a relay, such a machine was 79% busy at 400 searches a second, and p50 rose from 42 to 105 ms in
45 seconds. The tunnels alone took 0.6 of a core, as each process got its own packets.

Gateways now send to the relay on the replica's own machine, which reaches its processes over loopback. At the same rate
of requests to each process, the tunnels took 0.2 to 0.3 of a core. p50 was 25 ms and p99 68 ms on 54 machines. That run
also had the [leaner transport](fanout-transport.md) and [small segments with rows](index-layout.md), so only the tunnels'
share can be put down to this change. The cost is at the gateways, which make 62 calls a search and not 32.

## No probe for literals

The design probes a few shards for a rank cut-off, which in a simulation cut the hits verified for a page from 6,000 to
740. Commit 826316c does so for every search. We dropped it for plain queries by arithmetic, not by a paired run. A process
holds four shards and is asked for four hits, about 80 µs of verifying, while the extra round is two network hops on
every search. On full-size shards the cut-off may be worth more. Regexes still probe, since they may have to be refused.

## One twin took a lost machine's whole load

Each process shares its shards with one twin, and at first all of a machine's twins were on one other machine. With a
machine paused, its twin went from 2 to 4 busy cores: p50 was 47 to 285 ms and a quarter of the searches got 429. A killed
machine had looked fine a minute before; we guess that its twin had a faster processor.

Twins now spread over five machines, and a pause left p99 at 79 to 102 ms. Spreading wider would even the load further,
but any two lost machines would then be likelier to share a shard.

## A paused pair held every search until its deadline

Until the catalog marks a process down, after 3 s, nothing told a paused process from one busy with a long regex. Every
search waited 800 ms, the gateways' windows filled, and over 400 searches got 429 in one episode. Counting unanswered calls
would have called a healthy process dead under 16 heavy queries. So a silent peer is pinged, and one that ignores the ping
for a quarter of the request's time isn't waited for. The same fault then gave p99 334 ms and no 429. That called busy processes missing,
so [the wait is now at least a second](one-measure-of-cost.md#what-else-went-wrong).

## One user's 64 connections

Fair slices on the shards weren't enough. Most weak regexes are cheap for each shard, so they never met the scheduler, but
they took the gateway's window: 3.6% of ordinary searches got 429. With a lane for a greedy user, ordinary p99 was 82 ms
against about 70 without the flood, and none was refused.

## Refusing by bytes alone

The probe first counted bytes to verify. A pattern that thrashes the DFA verifies 20 MB/s and not 450, so it passed and
then burnt its whole second on every shard. Charging by time fixed that and brought the opposite fault: one stall of a busy
machine made about one ordinary regex in 15,000 to 170,000 look slow, and it was refused. A probe that got little done is
now repeated with four times as long.

## The object store was the weak part

1. **Racing writes lost data.** See [s3-client.md](s3-client.md).
2. **Unbounded writes collapsed it.** A gateway closed a group of pushes every 40 ms whatever was in flight. In a bulk load
   six Garage hosts had 6,000 open requests and finished almost none. With four groups in flight, and larger blocks in
   Garage, the same load ran at over 100,000 files/s.
3. **Every relay read a large push for itself.** A 2 M-file push outgrows the gateway's memory, and on 54 machines it wasn't
   searchable two minutes after its acknowledgement. Forty relays each read several ranges of 170 bundles, and Garage loads
   a whole block for any range. Now one relay, picked by hash, reads each bundle once for all. We later found the store's
   disks full after that run, which may have been part of the cause. With keepers, and files half the size, 156 machines took 52 s.
4. **Acknowledgements are still slow:** 1.6 s at p99 against a goal of 1 s. A push reads its tree, writes two objects and waits
   for a log entry. On a folder store the p99 is 89 ms, and it follows Garage's faults, so we blame Garage's tail; we didn't
   profile it. Hedging writes sooner, or putting small pushes in the log itself, are the next things to try.
