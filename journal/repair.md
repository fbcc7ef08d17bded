# Repairing the store, and what a loss costs

## The problem

In 3d6f28c nothing read an object until it was needed, and a reader that failed only tried again. Later checkpoints inherited a bad part.
One bad bundle kept every shard that it touched missing for good. A bad tree refused even a full push. The tests in `test/repair` show each.

The choices below were reasoned, and only the chosen one was built. Figures are measured where they say so.

## How to repair

| Option | Judgement |
|---|---|
| Write the object again under its name | A name is written once, because a second PUT can erase the first on Garage. |
| Write it under a new name, and repoint the checkpoint | Needs a replica that still has that very file. Twins merge on their own, so often none has. Nobody can make a bundle again. |
| **Take new checkpoints until nothing needs the object** | One mechanism for parts, bundles and the archive, from any good replica. It uploads a whole file for one bad part, and a whole shard if the twin does it. |

The wish for new checkpoints is a row in the catalog, and not a message. The replica that uploads may be the very one that was wiped,
and a restart must not forget which file not to inherit.

A tree is rebuilt by the leading catalog, which already moves trees when it repacks. It asks shard processes directly.

## Deciding that something is lost

A wrong decision withholds a repository until someone pushes it again, and a late one leaves a shard missing. So it takes every replica's word, each
after 10 seconds of definite answers, with a probe object written and read back meanwhile. The probe tells a missing object from a store
that isn't mounted or a proxy that answers in its place. A 5xx for one object is enough to repair and never enough to give up, because
a store with hosts down looks the same.

A blocked replica can't learn of the decision from the log, which it has stopped applying. It asks the catalog.

## Healing

Replicas may differ in what they kept of a damaged repository: one skipped a push that the other could still read. So exact adds and removes
can't heal it.

| Option | Judgement |
|---|---|
| Give the repository a new id, and delete the old | Shards need no change. But an open cursor would lose the repository silently, and access is checked by id at two epochs. |
| List the shards' files, and push the difference | Needs every shard up, and replicas that agree. |
| **A push that makes shards drop all of the repository first** | Needs no shard and no tree, so it also serves a full push whose tree is bad. |

## What went wrong

- A salvaged shard first ended the lost files' locations with tombstones. After the healing push, a search was marked complete and lacked
  25 of 60 files. Staging takes a blob that has any event to have its content, and so had skipped it. Salvage now merges all runs and leaves no trace.
- Checksums that cover only their own bytes aren't enough. The damage campaign put an older tree object of the same length in another's place, and
  it was served as the tree. A digest in the reference would have had to cover each block of a large run, which changes the index. A random salt in
  the reference, from which every checksum starts, changes no layout, and a salt of 0 reads the old data. Bundles had the same hole.
- The first version gave up a whole shard for any lost file but a segment. A path index holds nothing of its own, and a checkpoint
  can't hold repositories newer than itself, so both cases were narrowed.
- Lost locations could be rebuilt from the trees, with no loss at all. That means reading every tree, and wasn't built.

## What damage costs a search

Damaged repositories first rode on the list that a search already sends to shards for embargoes. Measured on the catalog's `Begin` alone, with public repositories, as the
mean of 20 calls on a busy 32-vCPU VM:

| Damaged | No scope | With `repo:` | Bytes sent to each shard process, no scope |
|---|---|---|---|
| 0 | 0.007 ms | 0.015 ms | 24 |
| 1,000 | 4.7 ms | 0.04 ms | 1,901 |
| 100,000 | 25 ms | 6.4 ms | 283,520 |

That is fine for lost bundles, but a lost segment of a full-size shard would damage millions. Three changes followed:

- A search that `repo:` or a small `org:` confines looks only at those repositories.
- Any other gets the whole set, whatever its caller may read. So one bitmap serves all searches, and travels by its hash as long reader lists do, to
  gateways too. Shard processes could have kept the set from the log instead, but a loss holds at once, before they have applied it.
- I expected that to be the cost, but `Begin` still took 4.6 ms. It was reading the rows of the 1,000 repositories that an answer names, as the table's second row
  had hinted. Those names are now read once for each entry of the log.

At 100,000, `BenchmarkManyDamaged` gives 0.08 ms with no scope, in one run on a busy machine with no new entries. A search that few of them concern still goes through
all, in 2.7 ms. While repositories are being healed, each entry changes the set, and it travels again.
