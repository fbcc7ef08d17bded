# Upkeep that yields to pushes

## The problem

On 220 machines with 12 Garage hosts, 8a4a678's checkpoints added 80 MB a second to the store with no pushes at all. Garage answered 503, and
acknowledgements took 2 to 3 s at p50 and 11 to 19 s at p99. With checkpoints and collection paused they took 0.3 and 0.6 s. The store held 48 GB for 19 GB.

[The merge policy](upkeep.md) had been fitted to shards of 10 GB. Below 32 MB it rewrites a part about ten times, on the theory that small parts are replaced before a
checkpoint sees them. In a shard of 40 MB every part is small, so each turn uploaded most of the shard, and 480 shards in 3 minutes is 100 MB a second. Three more things made it worse:

- The first checkpoints after a bulk load all fall in one turn, however well the merges behave.
- A late upload was hedged like a push, so a slow store was sent the same 16 MiB twice.
- Deletes went 128 at a time, and in Garage each is a synced write on three hosts.

## What to upload

| Option | Outcome |
|---|---|
| Merge less | Not built. Each segment costs every search a lookup. |
| Keep the store's unmerged files, and add a segment of what is new | Not built. It would upload each byte once. But the new blobs are already merged into the old, so they would be indexed a second time, and the old segments' promotions would have to be kept up for files that the replica no longer has. |
| **Skip a turn until the pushes pay for it** | Chosen. No format changes, and the log already holds what a later checkpoint would. |

A checkpoint may upload 1.5 times the new text and locations since the last. Stored text is about 0.9 times its size, so a shard that merges nothing never waits. The factor
and the limit of 12 turns are by arithmetic, and weren't varied: 19 GB that nothing pays for then goes over six turns, at 18 MB a second. The price is a longer replay on a
restore, and up to an hour more before deleted content leaves the store.

## How fast

| Option | Outcome |
|---|---|
| A fixed rate for each process | Not built. What suits 220 processes is 4 times too much from 1,000, and starves 3. |
| Each process backs off when its own writes are slow | Not built. A process uploads once in minutes, so all would begin at full speed and learn too late. |
| **The leader grants turns, by the gateways' write times** | Chosen. Gateways write about a hundred times a second, and theirs are the waits that matter. |

A new checkpoint is refused while any other waits, and comes back within 30 s. Queuing all of them would have 480 uploads crawl at once, each pinning the object horizon.
A twin that is refused starts its count of turns again. Otherwise a backlog would make every twin step in, and double it.

On a virtual clock, with a store that serves one write at a time, 200 eager shards and 50 small writes a second (`go test ./internal/cluster/pacing -v`):

| The store takes, MiB/s | Uploads get | Small writes over 1 s |
|---|---|---|
| 15 | 10 | none |
| 60 | 38 | none |
| 300 | 275 | none |

**What failed.** A store that is slow by nature would hold upkeep at the least rate for ever, so what counts as slow rises while that lasts. At first it fell again after every calm
second. It then hovered just above the store's own delay, and uploads got 2.2 MiB/s of 100. It now falls only while writes take under half of it. It also rises at up to three times the least rate.
Rising only at the least rate left it too close to that delay: the simulated store got a median of 8 MiB/s in 72 runs, and gets 24 (14.5 at worst, in 48) now.

One machine shows the fault too: `spur up --shards 24 --nodes 4 --replicas 1 --checkpoint-every 10s --object-age 15s --snapshot-age 20s` on `.ci/with-garage`, with 7,000 repositories and 60 pushes a second.
It was too busy for its timings to be kept. **The cost showed there as well:** the log floor, which had followed within a few turns, didn't move in 17. It needs two checkpoints of every shard, and each could wait 12 turns.
[The steady state](steady-state.md) halved that, put the refused in order, and changed the twin's rule and the groups below.

## Fewer objects

Deletes couldn't keep up because a busy gateway made up to 50 objects a second. The interval between its groups is now twice the time of a write, from 40 to 150 ms. On Garage that is
at most 14 objects a second for each gateway, so six make 84, and collection begins at 384. A lone push still goes at once, and a quick store keeps its 40 ms. The price is up to 110 ms more for an acknowledgement at the peak.
One object for both the bundle and the trees would halve that again. It wasn't built: trees outlive bundles, so nearly every object would have to be repacked.

## The leader's reads

On the cluster, 42% of the leader's CPU was reads of Pebble. I guessed at its cache, and was wrong: in profiles on one machine the time was in the memtable. The reads grew with **lag**. Each search read the names of
up to 100 late repositories, and each waiting push read its own after every entry. Names are now read once for each entry, and a pending push is answered from memory. While shards lag, the leader still
goes through every pending push for each decision and each search.

## No bound on the log

While a shard takes no checkpoint, the log keeps [only its own pushes](upkeep.md#checkpoints), the changes of access and a row for each entry. I looked again for a bound, and there is none within the design's rules.

| A bound by | Breaks |
|---|---|
| Dropping the oldest | Those bundles are the only durable copy of acknowledged pushes. |
| Refusing pushes that touch the shard | A push needs no shard to be up. And changes of access would still add rows. |
| Having another machine take the checkpoint | Nothing, but it is no bound. The twin already steps in, and replicas that are down are rebuilt elsewhere. What is left is a cause that follows the shard to any machine. |

So `SpurLogNotTrimmed` still calls an operator. etcd is not at risk, since it is trimmed by the catalog's checkpoints alone.
