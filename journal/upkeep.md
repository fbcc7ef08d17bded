# Upkeep that follows pushes

## The problem

In 3d6f28c the work of upkeep followed the size of the corpus. By arithmetic for 2,000 full shards: one dead byte in each had them upload 19 TB
a day; the leader listed the whole bucket to delete about 114 objects a second, against 450 new ones; and each checkpoint logged and held
its 640 parts again.

## Merges

No real shard can be run for months, so I ran the real policy on sizes (`policy_months_test.go`), and varied two numbers for segments over 32 MB: how many
times its size the smaller ones must reach, and what share must be dead. At peak, with each byte replacing one:

| Smaller ones | Dead | Uploads ÷ pushed | Store ÷ unique | Segments |
|---|---|---|---|---|
| 2× | 0.3 | 6.3 | 1.17 | 6.4 |
| 2× | 0.5 | 5.6 | 1.30 | 7.0 |
| 3× | 0.5 | 5.2 | 1.31 | 8.1 |
| 5× | 0.5 | 4.9 | 1.32 | 9.9 |
| 7× | 0.3 | 5.6 | 1.19 | 10.0 |
| **7×** | **0.5** | **4.8** | **1.31** | **11.1** |

These were values of two variables in one uncommitted test, so no commit has the losers. I took the last row since it needs no constants but
those that small parts already use. **Its price is segments, and each costs every search a lookup.** I didn't measure that. If it matters more than uploads, 3× gives
three fewer for 8% more.

It did matter more, once searches were cheap. A fixed ratio is a poor rule, since it treats a merge that ends one segment like one that ends seven. These are for 60 shards, and the first two for 8:

| Large segments are merged when the smaller ones reach | Dead | Uploads ÷ pushed | Store ÷ unique | Segments | Runs |
|---|---|---|---|---|---|
| 3× | 0.5 | 5.2 | | 8.2 | 2.7 |
| 30× ÷ the square of their number | 0.5 | 6.1 | | 6.2 | 2.7 |
| 7×, and large runs aren't merged for being quiet | 0.5 | 4.1 | 1.41 | 11.5 | 3.2 |
| **12× ÷ their number, and the same for runs** | **0.45** | **4.9** | **1.32** | **7.2** | **3.1** |

The model's shards count as quiet between its steps of two minutes, and a real one at the peak never does. So the old policy really uploaded about 4.1 times, and the four segments cost a sixth more.
The new rule waits until a segment is an hour old, or a load would pay for it with a further level of merges. I didn't time searches on either layout.

- **Lockstep was worse than I guessed.** Shards are fair samples, so they reach every threshold together. With thresholds spread by ±25% for
  segments alone, the store still peaked at 1.6 times, and the worst hour uploaded 12 times the mean. Content is known to be dead only when the runs are
  swept, and those were still in step; a large merge also copied all that was dead but not yet known to be. With ±40% for runs too, and the runs swept
  before a large merge, the figures are 1.31 and 2.7.
- **A merge costs an upload only if a checkpoint sees its output.** So a large shard takes a checkpoint every 30 minutes, not 5. Bundles are kept for two
  hours anyway. A restore replays up to an hour of the log.
- **The sweep is paced by the shard's size, not the part's.** At 4 KB/s for each of ten parts it would cost more than the pushes. It counts from when dead
  bytes were first seen, which the manifest keeps. Counting from the part's age would start all old segments at once.
- Deleted text has to leave, so uploads can't follow pushes all the way down: at a fifth of the peak they are 7.8 times as much. Four weeks is a compromise
  that fits a month's deadline for erasure. Capped segments wouldn't help: blobs lie by hash and age, so a repository's are in most of them.

## Collection

The fold knows when an object loses its last hold, and now writes a row. The collector deletes, and then logs the names that it is done
with. A cursor would be smaller, but one object that can't be deleted would stop it. The list is only a hint, and `Collectable` still
decides, so the argument for safety is unchanged. Listing remains for objects that nothing ever held.

I guessed that the 114 deletes a second were 8 requests waiting on latency, and that 128 would give 16 times as many. On three Garage hosts with one disk they gave
199 against 125, and a quiet machine gave no more. With Garage's syncs off they gave 1,826, so the limit is its synced metadata. S3's `DeleteObjects` wasn't tried.

## Checkpoints

A commit names inherited files by name, and the fold skips a hold and a release that cancel. The counts in the rows are those of format 1, so
nothing is migrated. The row of a shard's two checkpoints is still written whole.

The anchor could have pointed into the archive, which lists the checkpoints too. But that is written after the commit. So the listing is one
more file of the checkpoint, which the scrub, repair and backup handle without knowing of it. The limit is now the command that commits a wholly new checkpoint:
640 KB, which by arithmetic is six times that of a catalog of 40 M repositories.

A shard without checkpoints needs only the bundles that touch it, about one push in 150. Those are filed under it, and the rest go. At first it still held
the log's updates for everyone, since thinning them would let a replica of another shard skip a push unawares. A thinned update now names the shards that it is
whole for, and any other replica that meets it restores a checkpoint. This is smaller, and not bounded. A bound would have to drop acknowledged pushes, or refuse
everyone's for one shard's sake, so an alert calls an operator instead.

## A simulated year

[The figures](#the-years-census) are below. It found that an owner's row was never deleted; it now goes with the owner's last name.
Reading the fold for more of the kind found that all tokens that expired together were dropped in one entry, and that one unreadable tree object
stopped each pass of repacking at the same place. My first timings were by the clock, and doubled over the year just as the machine's other load did.
It now uses its thread's CPU time.

The year also showed a `repo:` search growing from 425 to 1,092 shards after [that had been fixed](layout.md#a-repositorys-shards). The model had no files: each push
touched seven random shards and never sent the exact set. With files, and the gateway's own rule for sending it, the figure stays between 134 and 171.

## The year's census

[The manual](../docs/performance/age.md#a-year-of-the-catalog) has the commands of the two runs. The real state and leader run for 365 days of a virtual clock, with 1,000 machines and 2,000 shards. Each day has a burst of pushes, changes of
readers and teams, tokens, new and deleted owners, three lost machines, a checkpoint of each shard, a repack and a collection. The leader changes weekly.

**A real year at peak has 16 billion pushes, and neither run comes near that.** The first gives few repositories their full 400 pushes each. The second
has half the full number of repositories, and 1,000 pushes a day; it needs 7 GB of disk. Shard processes, etcd, the store's bytes and the log's archive are left out.

| On day 73, and on day 365 | 4,000 repositories | 20 M repositories |
|---|---|---|
| Rows of updates, chores and bundles | 4,507, 4,499 | 1,055, 1,055 |
| Holds on objects | 14,857, 14,856 | 20,007,495, 20,007,516 |
| Reader lists | 1,230, 1,230 | 2,001,467, 2,007,299 |
| Owners | 488, 488 | 2,000,020, 2,000,020 |
| Machines in the map | 1,000, 1,000 | 1,000, 1,000 |
| Largest entry, KB | 135, 137 | 135, 136 |
| Shards that a `repo:` search asks, mean | 134, 171 | not measured |

Through the second run's year, beginning a search took 123 to 147 µs of CPU and folding a push 63 to 76 µs, with no trend, on a busy
32-vCPU VM. The slowest entry took 411 ms. In that run, reader lists and memberships grow as owners' repositories first get readers of their own. The first shows where that ends.

A repository's recorded shards are cut back to those that it occupies when they have doubled, so the mean rises and falls: 134, 158, 168, 152 and 171 in the first
run's fifths. A push may not read all of a tree of over 500 files, and the model assumes that none does. Such a repository occupies about 440 shards
or more, and can come to be recorded on all 2,000.
