# Backups that end, divide and follow

## The problem

A backup held nothing back, and went on to a later state whenever an object was collected. With objects kept for 15 s and a destination slower than the cluster, it was still
running after 150 s, and had left nothing restorable. One process made eight copies at a time, so 20 TB would have taken an estimated 30 hours, and a restore as long again.

Only the chosen designs were built. The others were ruled out by reasoning, and their figures are estimates.

## The pin

[The first design](recovery.md#backups) refused a pin because it would need the cluster's secret and a leader. A notice in the store needs neither.

| Option | Why not |
|---|---|
| Hold the object horizon | It goes by when an object was begun. A segment from last month is collectable six minutes after its release, whatever that horizon does |
| Hold the snapshot horizon | Every shard would keep hours of old versions |
| The collector waits with each batch until the pins have passed it | It then takes 30,000 objects for each wait. Backups that overlap would starve it without limit |
| **Date each row of garbage** | Chosen. A pin keeps just what was released after its epoch, and for at most a day |

Keys that can only read take no pin. Such a run used to begin again, and now fails and says why. The next run keeps its copies.

## Dividing the work

Machines that each fold the catalog and take a range of names must agree on a state, and a dead one blocks the rest. Calls between machines need ports and a secret.
So one run decides everything, and hands batches to assistants through the destination. A batch carries its own checksums, and whatever an assistant leaves, the run copies itself.

| Change | Gain |
|---|---|
| 32 objects in flight, and one note for 256 objects where each file had its own | A first backup of about 300 objects to a bucket at 50 ms: 14.2, 13.7 and 12.0 s before; 7.7, 8.2 and 7.6 s after, run alternately |
| A file's parts side by side | 350 MB/s, where one stream's three requests in turn allow 24 |
| Assistants | 204, 360, 675 and 1,121 objects a second with 1, 2, 4 and 8 copiers |

Eight give 5.5 times one, and not 8, because a run has a fixed start and end of 3 to 5 s: the notes, the polls for a job and its result, and the last batches. On 9,424 objects, 1, 2, 4 and 8 copiers took 46, 26, 16 and 10.5 s.
To stand for a store four times as large, a scratch build had batches and requests in flight a quarter of the size. Eight copiers then moved 357, 363 and 380 objects a second, and four moved 201. That is **7.0 to 7.5 times** a quarter of one copier's 203.
A first backup takes hours, so nothing was changed.
A run with nothing to copy makes a few more requests: 5.7, 6.2 and 7.0 s before; 6.6, 6.6 and 7.2 s after.

## Following

A checkpoint of the catalog for each round would have left the format alone, but it ships Pebble's compactions twice, at perhaps 100 MB/s where the log is 0.55.
Copying the cluster's archive leaves states whose objects aren't all there. So a round copies the objects that its entries name, and then stores those entries as an increment.

A shard's new checkpoint could have been copied in the background, since the older one is enough. A restored cluster would then begin with repairs, so rounds wait for it, and its parts go side by side.

Deleting by the cluster's own `ForgetGarbage` commands would need no listing, but would be a second collector, blind to stand-ins and to states from before a loss.
Instead a base is an ordinary backup of a frozen copy of the catalog, made beside the rounds, with the same pruning.

At 501 pushes a second the status showed a lag of 10 s, and 12 s at most. That cluster had small shards, so it made nothing like the peak's 170 MB/s of checkpoints.

## Starting on the backup

A backup was already a store, and `spur move` already recovered in one. Three things were missing. A cluster reads no stand-ins, so the recovery puts their objects back.
A follower of a cluster that still lives could prune under the recovery, so it looks for the recovery's marker between its mark and its deletes. And a follower that runs now makes the recovery refuse.

## The drill at the peak

    go test -tags stress ./test/recovery -run AtThePeak -peak 60s -v

Three etcd members, two catalogs, three gateways and four shard processes with one replica of 8 shards ran on a shared machine of 32 cores. Both stores were local folders. The checker's clients ran beside the peak's traffic.
The checker's writes are held for the last seconds, since its record can't say that a write is lost. The peak's pushes go on until the store and every process are destroyed, and are judged by the time that the recovery names.

| Run | Searches and pushes a second | The backup's lag: median, most | The time named, before the loss | Pushes lost, all after that time |
|---|---|---|---|---|
| Two gateways of two threads, on full cores | 427 and 193 | 8 and 11 s | 5 s | 605 of 15,511 |
| The same, with priority | 454 and 380 | 5 and 11 s | 2 s | 544 of 26,622 |
| **Three of four threads, with priority** | **466 and 493** | 8 and 11 s | 7 s | 2,975 of 34,678 |

In each, every old token got 401, each repository's revision was found whole, the checker reported nothing, and `spur verify` passed. In the last, the new cluster was healthy 47 s after the recovery began, and ten searches had failed under the load.
An earlier run failed on the test's own demand that no answer be partial, which was too strict: it now asks for a page of 1,000, and allows only for cut lines.

The drill found no fault in Spur. The first runs fell short of the peak because pushes wait for searches, and because the test harness gives each process two threads.

## What is left

A follower that restarts lists the whole destination, and `--verify` reads it on one machine while nothing follows. Restores that overlap without a pause keep a backup from being pruned.
