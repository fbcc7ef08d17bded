# Direct calls, ticks and departures

This replaces the relays of [fan-out](fan-out.md) and [layout](layout.md). Their last commit is the parent of 9cfcfd5.

## The problem

8a4a678 [didn't carry the peak on 220 machines](a-cluster-of-220.md): p50 was 416 ms, and 11% of searches were refused. The slowest machines were those that
also relayed. A relay was a one-core process with shards of its own, so every search behind it waited in its queue twice. Each log entry
also cost every process several messages: the entry, a slice, a report. A search waits for the slowest of hundreds of processes, so what
matters is how often any one of them is busy with something else.

We first added timers for each stage of a search, and for a call's time inside and outside its handler. Every later choice was made from those.

## Who calls whom

| Option | Verdict |
|---|---|
| Shard processes relay for each other (8a4a678) | The problem above |
| Dedicated relays (3d6f28c) | A role to size and place, and a second hop whose pauses stall a whole range of shards. Measured below |
| **The gateway calls each process, and feeds the log** | Chosen. One role fewer, and a slow process costs only its own shards, which a twin can answer |
| A gateway owns a range of shards, and batches all gateways' calls to it | Not built. On paper it has a third or a quarter of the packets, for one more hop |

The log goes in ticks, with its slices inside, and one report answers a tick. A process then handles 17 such messages a second at 500 pushes a second, whatever the pushes touch.

## On 190 shard machines

These are single runs at the peak, on a cluster like that of [the later runs](cluster-of-188.md), with 5 gateways unless it says otherwise. A range is of the two clients.
The content grew from 14 GB to nearly 30 as they went, so later rows had more to search. The rows marked * were temporary switches, and have no commit.

| Version | Seconds | p50, ms | p99 | Acknowledged, p99 | A shard process's cores |
|---|---|---|---|---|---|
| 3d6f28c, with a relay on each gateway's machine | 80 | 117 | 391 to 398 | 10 s | 0.22 |
| The same again | 30 | 121 | 898, or endless | 24 s | |
| Direct calls (8a76bf9) | 50 | 43 to 45 | 297 to 309 | 0.7 s | 0.27 |
| * No lines with the first hits, but a second round for the winners | 28 | 66 to 74 | 892 to 945 | | |
| * Two threads for each gateway, to leave cores for its packets | 28 | 45 to 46 | 264 to 269 | | |
| * Every request waits for a multiple of 8 ms | 28 | 43 to 45 | 188 to 200 | | |
| Direct calls, just after a restart of everything | 25 | 49 | 649 to 665 | | |
| **Departures** (efca0b8) | 25 | 39 | 119 to 167 | 0.7 s | 0.27 |
| Departures, the first 180 s of a longer run | 180 | 41 to 44 | 111 to 126 in each minute | 0.5 s | 0.28 |
| Departures, 75 s after that run's collapse, with a build running on the catalog's leader | 70 | 57 | 297 | 3.6 s | 0.29 |
| Departures, with 11 gateways, six of them just started | 110 | 33 to 37 | 135 to 198 | 1.3 to 1.5 s | 0.30 |

With direct calls alone, a call spent 0.4 ms at p50 and 10 ms at p99 inside its handler, and **9.5 and 83 ms outside it**. The gateways' machines were 46 to 80% busy, about
a third of it in the tunnels that carry their packets, and one gateway's p99 was nearly four times another's. So the queue was for packets, at the gateway.

That is why a second round lost so badly: it added a fifth more calls to a path that was nearly full. It is also why waiting helped. A **departure** holds a gateway's wide searches
until 150 µs for each process have passed since the last one, and sends them to the same twins, so each process gets one packet and answers with one. A lone search doesn't wait, nor does any in a cluster of
under 48 processes. More gateways make each one's packets fewer, but leave fewer searches to share a packet.

## The collapse after five minutes

A run of 300 s was steady for 200, and then failed: a third of the searches in its last 75 s timed out, and pushes waited 30 s. No shorter run had shown it.

The first stage to slow was the catalog's `begin`. The trouble began 5 minutes, the `--snapshot-age`, after a restart. The snapshot horizon had stood still since then,
and now had the bulk load and all earlier runs to pass. On one catalog, 165 entries took over 64 ms to apply and 33 took over a second, against a median of 7 ms.
A step was bounded at 8,192 rows, "some tens of milliseconds" on a large machine, and the next was due 250 ms after the last had *begun*. So once a step took longer
than that, every entry carried one, and each also carried the pushes that had queued meanwhile. Searches wait for the entry being applied.

A step is now 2,048 rows, and the pause runs from its end (f0a1ac4). A run of 240 s with 11 gateways (36 ms at p50, and 141 at p99) then included a catch-up of a smaller backlog, about 100,000 pushes,
and none of its leader's entries took over 0.5 s. The old steps weren't run on that same backlog.
The price is a slower catch-up: on paper under twice the rate at which the peak makes chores, where it was eight times. [Steps have since been spread over all entries](steady-state.md#short-entries).

## The catalog stays on the path

`begin` was then the largest stage at p99, at 89 ms, and we meant to take the catalog off the path. We worked three ways through on paper, and built none:

| Option | Why not |
|---|---|
| Search at the gateway's last known epoch, and check with the catalog meanwhile | At 500 pushes a second the catalog always has a newer epoch, and any push may matter. So pushes would have to wait until all gateways knew of them |
| Give gateways a copy under a lease | Tokens, teams, names, embargoes and lag would all need invalidating, and a mistake there is a leak. Every change of access would wait for the lease |
| The leader keeps its lease while it appends | A follower may show the new entry first. So followers would wait for the next entry or for the lease's end, and a dead leader would stall every search for half a second |

We timed `begin`'s two parts instead. The read takes 0.2 ms at p50 and under 3 at p99. The rest is the wait to know that the catalog is current, and for its CPU.
[Short entries](steady-state.md) brought `begin`'s p99 to about 20 ms, on other machines of the same sizes.

The leader has no lease while it appends, which took 12 ms of every 20 on 68 shard machines. Shard processes get the log only every 125 ms, so it now writes two entries for each tick. These are runs of 40 to 50 s, in this order:

| Entries | The median wait in `begin`, ms | The leader's cores | A search's p50; p99, ms | Searchable, p50 |
|---|---|---|---|---|
| 20 ms apart | 2.2 | 0.54 | 18.7; 63 | 0.60 s |
| **62 ms apart** (f4d185a) | 0.1 | 0.39 | 16.6; 61 | 0.82 s |
| 20 ms apart | 1.8 | 0.52 | 17.9; 54 | 0.76 s |

So it gains a millisecond or two at p50, and a quarter of the leader's CPU. It does nothing that we could see for p99.

## Staging that never finished

On 26 shard processes whose machines were over 90% busy, some pushes took 45 s and shards went missing, until the load ended. A dump of the goroutines showed over 30 staging jobs
half way through the same kind of merge, with 400 pushes behind them. The scheduler ran the least-served job first. That suits searches, but jobs of one size then all finish last.
Twins stalled on different pushes, so neither could answer. With upkeep in order of age (65420df), the same overload delayed all pushes alike, by up to 17 s, and the seconds that we looked at lacked no shard.

## Three times the pushes

This [fails searches](cluster-of-188.md#above-the-peak), and isn't mended. At 1,500 pushes a second:

- The two slowest gateways' machines were 87 and 94% busy, and the median shard process used only 0.34 cores.
- A shard process's messages for pushes rose from 18 a second to 48, and the calls that a gateway serves from 150 to 1,650. Probably slices miss their tick's wait of 50 ms, and each process then asks for its own. That is overload making more work.
- A push is delayed in proportion to the backlog. But senders don't wait for each other, so that delay lowers no rate.

Next we would space a gateway's pushes while its own searches are slow, and let a late slice come with the next tick. A limit that follows the shards' backlog would make acknowledgements depend on shards.

## Smaller decisions

- **Hedges are budgeted for each process.** With one budget for the gateway, a single slow machine could spend it all. Twins get searches in proportion to their pace.
- **A selective regex skips the sample.** The sample was a whole round trip, to learn a cost that its literals already bound.
- **Followers answer the catalog's reads,** with a hedge after 10 ms. We considered taking the catalog off the path, by starting the search on a guessed epoch or a leased copy.
  `begin` also gives each caller's reader lists, so a gateway would need those too, and we didn't build it.
- **Sockets are read and written without waking Go's monitor thread** (73b9c24). With 20 pinned processes on one machine, three runs each, a process's cores went from 0.31, 0.29 and 0.27
  to 0.27, 0.28 and 0.23, and p99 from 27, 20.5 and 16.8 ms to 17.6, 18.4 and 12.9.

## Wrong guesses

- We took a direct call to be nearly free for a gateway. It is, on one machine. On real ones the packets were the bottleneck, and no profile of Spur shows them.
- We expected the shards' CPU to decide the tail. At efca0b8 it was a quarter above that of 3d6f28c, at a third of its p99.
- A process that was marked down got only 3 ms to answer, even as a shard's last replica.
- We took the catalog's share of the tail for a fault of the design. It was mostly the length of its entries.
- We expected a slow gateway to slow every search, through the processes that it feeds. In `test/peak`, a feeder that is slow by 200 ms costs the other gateways' searches little.
- The first version mishandled a link that was cut in one direction only. The test that starves shards found it.
- A restarted process looked as if it were serving, from its last life's reports, until it had found a gateway. It now voids them with its first call.

## What is left

A gateway's packets grow with the number of processes. At 1,000 machines it has five times as many for each search, and a departure's wait is capped at 25 ms. That has not been run.
The gateways that own ranges are the next thing to try there, and [have since been built](owners-of-ranges.md).
