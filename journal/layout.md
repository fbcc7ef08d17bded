# Who relays for whom

The relays described here are replaced by [direct calls](direct-calls.md).

## The problem

3d6f28c left the choice of relays to the operator, and both choices were wrong at 1,000 machines. With a relay on each machine, as
its manual advised, a gateway made 500 calls a search, each with the caller's whole reader lists, and every relay read the slices of 64
shards to use 4. With 64 dedicated relays the shape was right, but the cluster stopped near 2,000 searches a second.

## Options

| Option | Why not |
|---|---|
| A relay on each machine | As above. |
| Dedicated relays, chosen by the leader | The same ceiling. All 500 calls of a search leave from a few machines. |
| A fixed member of each range relays its searches | That member does 23 times the calls of its neighbours, on the same hardware. |
| **Every member takes a turn at searches; two fixed ones pass on the log** | Chosen. |

Searches and the log want different things. A search has no state, so its relay can change every time, and each process then makes one call
for each that it serves. The log is a stream and slices are cached, so they need the same relay each time, and cost little.

The relay runs inside the shard process, because the map already has that address. So nothing is configured or logged, and a process that
knows nobody yet can be its own relay. The price is that a relayed call shares its threads with scans.

Rotation has a price too. A dead machine meets a 46th of the searches as their relay, and each gateway finds that out for itself, so
until the catalog marks it down after 3 s, some searches wait 75 ms for the hedge.

The other options were ruled out by arithmetic and not built. Dedicated relays remain behind `--relays`, by ranges of 64 shards.

## What a search costs

These are CPU times from profiles and `/proc`, under `spur-lab load` on one 32-vCPU machine that other work kept overloaded. The shards were
tiny and the network was loopback, so they leave out scans and packets. Each is one run, in which 12 to 23% of the searches were refused.

| Where | Cluster | For each search |
|---|---|---|
| The catalog's leader | 2,000 shards in 200 processes | 0.06 ms in `Begin`. Its decisions take a steady 4% of a core |
| A gateway | the same, 10 calls a round; and 512 shards in 256 processes, 11 calls | 1.9 ms; 1.4 ms |
| All shard processes, relaying included | 512 shards in 256 processes | about 21 ms, or 0.23 ms for each process that is asked |

The cluster that stopped near 2,000 a second had 8 gateways and 64 relays. Each gateway then had 4 ms for a search of 32 calls, and each relay about 11,000 calls
a second to make. Either could have been the limit, and the leader is unlikely to. We haven't confirmed that on that cluster. Relaying now grows with the cluster, and gateways
can be added. Marking answered shards in a Roaring bitmap took 8% of a gateway's CPU, and is now a plain bit set.

## Reader lists

Each relay used to remember which processes had been sent which lists. With 46 relays for a range, that would send them 46 times. Now a call
names long lists by hash, and is repeated with them if the peer asks. A process gets them once, and the first search pays a round trip.

## Keeping runs together

A search makes one call for each run of neighbouring shards that a process holds. The table has the runs on both sides, for 2,000 shards, after 1,000
replacements of processes (`TestRunsOutlastAThousandReplacements`). The least possible is one for each process.

| | 1,000 processes, ten lost at a time | The new ones come first | 900 processes |
|---|---|---|---|
| 3d6f28c: always the emptiest process | about 3,000 | 2,884 | 3,137 |
| A new process takes what breaks fewest runs | 1,057 | 1,000 | 969 |
| It prefers to lengthen its own run | 1,169 | 1,000 | 1,010 |
| It takes the stretch that fits best | 1,248 | 1,000 | 934 |
| **It keeps to aligned blocks** | 1,030 | 1,000 | 1,002 |

The last four also rebuild a lost replica on the nearest process with room, and move a lone replica next to its neighbours. They were short trials of one scoring
function, and only the last was kept. We guessed that one of them would hold the count steady, and none does. Nothing mends a broken run when
all loads are equal, so it drifts: replacing every machine of four processes four times over gave 1,440 runs. Swapping replicas would mend it, at the cost of moving data.

## A repository's shards

Each edit added a shard to those that a `repo:` search asks. Counting files for each shard would double the catalog's largest field. But a push to a small
repository reads its whole tree anyway, so it sends the exact set when the stored one has doubled. After 40 edits of one of two files, 3d6f28c asked 33
of 64 shards, and it is now at most 6. If a shard loses its locations for good, a repository whose set shrank within the kept log is counted as damaged too.

## Restarts

A twin took over a shard's checkpoints after 3 s, and uploaded everything, since its files differ. Now the first replica in the map uploads,
and the leader changes that only when it gives the process up. That takes 10 minutes and not one, so that a reboot moves nothing. A lost machine's
shards have one replica for that much longer.

`spur-lab scenario rolling-restart --searches 50 --down 10s` ran on `spur up --shards 12 --nodes 6 --checkpoint-every 8s`, with 130 MB of content, once for each
cell. The figures are MB of checkpoints uploaded during the reboots, and in as long a time afterwards. No answer missed a shard.

| | 3d6f28c | Now |
|---|---|---|
| No pushes | 271 and 10 | 10 and 13 |
| 2 pushes a second | 323 and 164 | 56 and 103 |

The second period is the larger now, probably because it gets the checkpoints that were put off. So this shows no extra upload, but can't resolve 1%.

The test of it found a real gap. A restarted process counted as serving while gateways still paused between dials, for up to 400 ms. If its twin went down
just then, shards were missing. Dialling again for every call broke the bound on dials to a dead peer, so only a call with nobody else to ask does it.

The access table is 175 MB at 40 M repositories. Rewriting it at each save would be 500 GB a day, so the file is a copy and the changes since. Opening it takes
0.66 s (`go test ./internal/index/access -bench OpenCache`, on a shared machine). `scenario cold-start` had 256 processes answering for every shard 4.2 s after all were killed, but with 1,000 repositories. Processes that have none copy their feeder's, so the catalogs send 44 copies and not 1,000.

## Hedging

Reading slices and the S3 client now use package `hedge`. `fanout` shares only its budget: it hedges sets of shards, which split and merge as answers come in, and that isn't one call to any of several peers.
