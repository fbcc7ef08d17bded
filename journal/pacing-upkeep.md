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

## A full shard's first checkpoint

No shard of 12 GB had finished one after 29 minutes. I expected one cause, and there were two fixed rates.

| Limit | It was | Now (64e8e08b) |
|---|---|---|
| The core | Three passes over each byte shared 24 MiB/s, even on an idle core | Each step of 128 KB takes a turn in a lane of the scheduler, behind searches |
| The disk | All large scans shared 6 MiB/s for a second after a search had read the disk. On a full replica that is always, and it held back merges and splits too | They get 80 MiB/s while a search waits under 6 ms for the disk. The rate falls with the square of a longer wait, to 6 |
| Garbage | Two bytes for each byte | Parts and read buffers are used again |

One shard of 1.5 GB had two replicas on a core each, under 158 searches a second. Each row is one run of 40 s on a busy machine, and the three changes weren't timed apart.

| | Upload, MB/s | A page's p99 in the gateway, ms | The uploader allocates, MB/s |
|---|---|---|---|
| No checkpoint | | 62 | 12 |
| Before | 8 | 62 | 30 |
| After | 45, and it ended | 59 | 13 |

The client's p99 was 91, 132 and 382 ms, and a push's 69, 178 and 458. But the client shared one core with Garage there. [The deep cluster](the-deep-cluster.md#what-the-third-run-found) has the figures at full size.
An upload costs about 5 ns a byte, of which two thirds is two SHA-256s and an MD5. The slope of the disk's rule is a guess: no disk with a cap was tried.

## Restores

Each process bounded its own downloads, so a thousand could fill the store's queue. [Pacing them as writes](filling-replicas.md#options) had been rejected, since a missing shard mustn't wait at 2 MiB/s.

| Option | Outcome |
|---|---|
| A window in each process, as replays have | Not built. Its least is one read, times a thousand |
| The checkpoints' queue, with seniority and an eighth of the bytes | Drafted. A restore couldn't begin while one long upload kept the queue from emptying |
| **A queue of their own, at eight times the rate** | Chosen (2b6c9386). A restore begins only when no other is waiting |

On a virtual clock, 100 shards download 1 GiB each, beside 50 small writes a second (`TestManyRestoresLeaveTheStoreToPushes`). It hasn't run on real machines.

| The store gives, MiB/s | Unpaced: the median shard; the last | Writes over 1 s | Paced | Writes over 1 s |
|---|---|---|---|---|
| 100 | 995 s; 1,025 | 99.9% | 697; 1,366 | None |
| 400 | 250; 256 | 99.6% | 207; 403 | None |
| 2,000 | 50; 51 | 98% | 124; 222 | None |

**The price is the last shard's return,** above all on a quick store, since the rate begins at 192 MiB/s and rises by 2% a second. A salvage's downloads aren't paced.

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
