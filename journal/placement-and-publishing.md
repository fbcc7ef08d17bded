# Who the leader waits for, and where replicas go

## The problem

Safety needs none of this: a replica answers only for epochs that it has applied. But if the leader publishes too early a
shard goes missing until it has staged the push, and if too late one sick machine makes everything stale.

## Waiting

| Option | Why not |
|---|---|
| Wait for every replica | One slow disk delays every push that touches it. |
| Wait for one replica of each shard | Its twin would stop serving at every push, for the moment that it trails. |
| Log an in-sync set, as Kafka does | More entries and states, to protect something that safety doesn't rest on. |
| **Grade replicas afresh from their reports at each decision** | Chosen. |

A push waits for the slower twin half a second plus half of the faster one's time, since twins that each take a minute over a
force-push won't finish together. A sole replica is waited for as long as it is heard and keeps up with the log; that is what
turns slow indexing into reported lag and not into missing shards. Silence of 3 s ends the wait. These numbers were set by
reasoning and never tuned. On 156 machines, killing or pausing a machine of shard processes left push-to-searchable at 1.7 s
at p99, the same as without a fault; a slow one made it 2.4 s.

A new leader knows nothing, so it treats every process that the map calls up as possibly well for its first 3 s. Otherwise
each election would publish a half-staged force-push.

## Placing

Shards are dealt in runs, so that one request serves a process's four. A replica is added before another is dropped, and a
lost one stays listed until it is replaced, in case its disk comes back. Twins are spread over five machines, for the reason
in [fan-out.md](fan-out.md).

## Collecting

| Option | Why not |
|---|---|
| Mark from all trees and checkpoints, then sweep | Reads 40 M repositories each time, and races with uploads. |
| Delete by the object's age in the store | Trusts clocks, and a paused gateway's bundle could go just before it is accepted. |
| **Count holds in the catalog, and put the begun epoch in each name** | Chosen. |

"Unheld and begun before the horizon" can't become false again, because the catalog refuses any command that names such an
object. So even a deposed leader may delete, and orphans of dead writers need no special case. The cost is a listing of the
store for each sweep.

Replicas merge for themselves, and one uploads. We didn't build the alternative, in which the twin adopts the merged segment:
merges were 8% of a shard process's CPU at peak, and the store, which adoption would load further, was the weakest part. We
guessed wrong about the store's size. Bundles stay until two checkpoints have passed, and merges make the second checkpoint
large, so 61 GB of content filled 150 GB in 23 minutes.
