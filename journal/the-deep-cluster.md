# The deep cluster

## The question

**Do full shards import, merge, serve, fail and come back side by side, each on one core and 4 GB? And what would a search of 2,000 of them wait?** One machine has room for two such shards, and its page cache and disk are shared. So this takes 32 shards on 64 small hosts. [The scripts](../deploy/lab/README.md) run it.

A second cluster of 16 small hosts asks whether the new files survive a real power cut, and whether 5d20ddae upgrades in batches on separate machines. Killing processes drops no unsynced write.

## Taking 32 shards for a part of 2,000

| Option | |
|---|---|
| The gateways' own traffic, thinned (`load --as-part-of`) | Every answer is checked, and all of the product runs. But up to 64 shards get no sample and no cut-off, and each is asked for eight files with lines, where one of 2,000 is asked for three and sends lines for two. The cut-off [is worth](shard-summaries.md#each-change) a quarter to a half of a call's CPU, so this overstates a shard's load. It understates the wait for the slowest |
| A flag that makes gateways pretend | It would put a switch for tests into every search, and the page would be wrong |
| The two ends of `shard run --cut-offs` | They differ by half, and the truth is in between |
| Cut-offs from an earlier pass on the same replicas | That pass warms the cache for just those queries |
| **One twin plays the sample** (`shard twins`) | A gateway's sample has 36 shards, so 32 give about its cut-off. The other twin's cache sees each query once |

The projection can't take the slowest of 2,000 from 32 calls. It splits each call into its search's median and an excess, and draws 2,000 excesses from all searches of about that cost. It hedges at twice the median or 3 ms, and at most one call in ten.
It takes calls as independent, so it misses stalls that twins share, and the load of hedges. A client's own pauses count as the shards'. A further round is as measured on 32, which is too short.

## Is the text like real code?

One replica held PostgreSQL and Django, 199 MB, and was asked terms from Git and Rails. Another held 182 MB of generated text, and was asked terms from other generated text. Both were aged by 3%, and had 42 MiB of cache. `shard engine` timed 2,000 queries after as many others, with two seeds.

| For each query | Real | Generated |
|---|---|---|
| CPU, ms | 0.16 to 0.17 | 0.16 to 0.17 |
| Candidates' text that was verified, KB | 2 to 3 | 2 to 4 |
| Reads | 2.3 to 2.5 | **4.2** |
| Hits | 0.10 to 0.11 | 0.21 to 0.22 |

Reads are 1.75 times real code's, which misses the goal of 1.5, on the side that overstates the cost. Generated repositories share one vocabulary, so their terms occur more often in each other. That is a fiftieth of a full shard, and nothing larger was compared.

## The import

One core's indexing sets its time, whatever the number of shards, so fewer shards only make it cheaper. The generator's usual shape fits: 104,000 repositories of 120 files have 20 GB of unique text at 13 million locations, for two shards.

| Of a Xeon with several times as much work as cores, at 909f68f7 | CPU for a unique byte |
|---|---|
| A replica, with its locations and merges, over its first 2 GB | 165 to 275 ns. Compressing took 2.7 times as long as [on a quiet EPYC](cost-of-indexing.md) |
| A gateway | 42 to 48 ns |
| A loader | 30 ns |

Bundles took 0.32 of the unique bytes. Checkpoints during an import would store most text several times, so the shards take none until they are restarted. That is no user's setting, and neither is the store's single copy.

**The first try failed.** With shards as the limit, one large push lost its turn to others for ten minutes, and the loader gave up. It now keeps trying. `spur push` gives up after five minutes.

Aging by ordinary pushes would take about a million of them. `corpus age` joins a repository's revisions into one push of at least 64 files, which leaves the same files as the corpus expects at that revision.

## What reading the code foretold

- A checkpoint goes at 8 MiB a second, so a full shard's first takes 20 minutes. The same goroutine saves the replica, which therefore isn't saved meanwhile.
- A full shard's turn comes every 30 minutes, however much was pushed. At the peak that leaves 25 MB to replay, but after an import it can be gigabytes.

## The first run

**It failed: the import didn't finish, so nothing was searched.** It ran 90b51678 on 122 virtual machines with 179 cores, for 156 core-hours. It took in 1.1 million repositories and 157 GB of unique text, at 1.8 MB/s a shard.

| Target | Result |
|---|---|
| 32 shards of 10 GB | **Missed.** They had 4.9 GB each when the time for the import ran out, after 2,744 s |
| An import at 9 MB/s a shard, as planned | **Missed** by five times. Four successive spans of 7 to 19 minutes had 2.7, 1.3, 1.4 and 2.3 |
| A p99 of 100 ms at the peak for ten minutes, under the checker | Not measured |
| The same, projected over 2,000 shards | Not measured |
| A p99 of 250 ms at 4,000 searches a second | Not measured |
| A replica without its disk serves within 5 minutes | Not measured |

All hosts were AMD EPYC, with 4 GB a core and 24 GB of free disk, in [the roles of deep.env](../deploy/lab/README.md). Their traffic went through tunnels that use their own cores, other tenants took 4 to 11% of the time, and such hosts' speeds can differ by two times.
These weren't users' conditions: the text was generated, the store kept one copy with long timeouts, shards took no checkpoints, no delay was set between zones, and nobody searched.

### Where the time went

The limit is a role's CPU time in our processes, divided by its cores. It is that of this code, and not of the best possible. The shards' is **1,689 s, and the import took 1.62 times that** for what it took in.
No host finished, so there are no times for half, 90% and the last. The shares are of the whole 2,744 s.

| Role | Hosts | Its limit, s | Computing | Other work, such as sending | On disk | Other tenants | Waiting | Busy: median; most |
|---|---|---|---|---|---|---|---|---|
| Shards | 64 | 1,689 | 61% | 8% | 0% | 4% | 27% | 72%; 99% |
| Catalogs and etcd | 3 | 1,545 | 57% | 10% | 0% | 11% | 22% | 79%; 80% |
| Loaders | 4 | 659 | 24% | 4% | 0% | 8% | 64% | 33%; 47% |
| Gateways | 6 | 375 | 14% | 9% | 0% | 10% | 68% | 28%; 54% |
| Gateways for the import alone | 6 | 374 | 14% | 9% | 0% | 7% | 71% | 30%; 36% |
| Store | 39 | 182 | 7% | 10% | 0% | 4% | 80% | 18%; 48% |

The gateways' lines of pushes stood still for 83% of the time, waiting for the shards' backlog. The mean push spent 8.2 s in line, 0.9 reading its repository, 2.2 resolving, 0.3 being stored and 1.7 being accepted.

### What stands in the way

1. **A replica spent 343 ns of CPU on a unique byte,** with its locations and merges. That allows 2.9 MB/s, so even with no waiting the import needs 47 minutes. It wrote 60 GB for its 4.9, or twelve times as much.
2. **One shard was the last, and all seem to have waited for it.** Both replicas of shard 12 were 99% busy, with 1.35 and 1.38 times the median's CPU. The next host was 93% busy, and the idlest 59%. Since it was both twins, it was probably more work and not slower machines. What work is unknown: no shard's text was over 1.02 times the mean, and three popular blobs had been spread by the end.
3. **Every replica ran into its limit of 32 MB of unwritten text,** with disks that were about 3% busy. Staging then fails with "earlier pushes have yet to be written to the disk", and each bundle sleeps and retries by itself, with doubling pauses. The logs' ends alone hold 327,000 such warnings. The limit was meant for a stalled disk, but here merges were short of CPU. How much those pauses add to the waiting wasn't measured.
4. **The catalogs are next.** At 405 pushes a second they used 15 ms of CPU a push in all, over 15 calls. Followers used 80 to 91% as much as the usual leader, and applying the log took only 515 to 703 s of each one's 5,025 to 6,313. Their hosts went from 50% busy to over 90%, at a lower rate of pushes.

The scripts take no profile during an import, so the causes within 1, 2 and 4 are open.

### Faults

- The leader changed six times, with no fault staged and no process restarted.
- One of five readings of the status showed 0 of 32 shards serving, and no content, while pushes went on. It was 90 s before a change of leader. Nobody searched, so it is unknown whether searches would have failed.
- The other readings had only 18 to 29 shards with both replicas serving, and a gateway's gauge once had 13.
- Gateways failed 268,000 calls for slices. Of those in the logs' ends, 93% were for a part of a bundle that the gateway didn't hold, which is then read from the store.
- After a restart of all replicas during the import, one of shard 12 wasn't serving after 240 s. The other 63 were. The one that was timed took 9 s.
- One upkeep of a catalog failed with "no catalog has marked the cluster's store yet", 16 minutes after the start and just after a change of leader.

### Wrong guesses

The plan's 9 MB/s was scaled from the compressor's speed, though the rehearsal had measured 4.2. The guard judged the import by its second minute, which was three times as fast as the whole.
And the searches needed a finished import. Shards half full would have answered most of the question, but `spur-lab` was given no way to stop the import and play on what had arrived.
A next run should import for a fixed time, take profiles meanwhile, and allow 100 minutes for full shards on one core.

## Replicas that were only busy were taken for failing

A replica with too much unwritten text reported its pushes as failing, which is right for a stalled disk. The leader then published them without it, so it stopped serving. That is the likely reason why only 13 to 29 shards had both replicas.
Now a full replica waits, with its pushes under way, and fails them only after 10 s without room.

One shard's two replicas each had a core of a very busy machine, and imported for 70 to 100 s. The two builds ran side by side, three times.

| | Before | After |
|---|---|---|
| Readings of the status with both replicas serving | 16 of 49, 8 of 34, 13 of 33 | 40 of 49, 12 of 34, 19 of 33 |
| With neither | None | One |
| Warnings | 3,400, 2,257, 1,884 | 0, 345, 0 |
| Text that the quicker replica took in, MB | 575, 396, 301 | 546, 392, 266 |

So the twin drops out half as often, and the import is 1 to 12% slower, since it now waits for that twin. A twin on a much slower core still falls behind. This hasn't run on the deep cluster.
The catalogs' CPU may have had a cause that was [fixed after this run's commit](cost-of-the-leader.md): each push's first read added up all pending pushes. Nothing has shown that either.

## The power cuts

The second cluster ran 05c32b9d, just after [its upgrade from 5d20ddae](restarting-in-batches.md#on-real-machines). It had 12 shards with about 460 MB and a checkpoint every 20 s, under 20 searches and 20 pushes a second and the checker.
All 15 servers lost power at once, twice, 34 s apart. That dropped every unsynced write, Garage's too. The programs were started again about a second later.

| | The first cut | The second |
|---|---|---|
| Every shard had both replicas, after the start | 7 s | 8 s |
| The checker's answers lacked shards, and said so, for | 6.3 s | 5.4 s |

**The checker found no broken promise** in 2,037 pushes and 13,900 pages. None of the load's 3,024 pushes failed, since it retries, and 2.9% of its searches failed or were given up. Afterwards, 337 searches of the imported corpus were all answered rightly.
These shards were small, so no large merge was cut short.

## Why the import was so dear

The first run took no profile of it. So one shard was loaded on one Xeon core, with repositories of eight files, which give it about the slices that one of 15 shards gets.
Its cost rose with its size, from 153 ns a byte at 0.2 GB to 228 at 1.9, and its writes from 3.6 times the text to 7. The profile was flat, but for three things that grew.

| Cause | Share of the CPU at 0.5 GB | Change |
|---|---|---|
| While one merge indexed, hundreds of small segments waited. Each new one derived the masks of all, and looked for each among all, under the shard's lock | 11% | It finds each at once, and keeps its masks if the runs are the same |
| A run was rewritten whenever an eighth was added, since each costs a search as much as a segment. Each rewrite spills, and indexes all paths again | 9%, and most of the writes | A shard that nobody searches merges runs by fours. In a model of 500 pieces, a location is rewritten 3 times in place of 11 |
| Text was indexed in pieces of 4 MB, and lists of such small indexes are the dearest to merge | 24% for all lists | Such a shard indexes a 32nd of its size at once, up to 16 MB. That became a 128th, since eight times as much may wait in memory |

| One run each, on a busy machine | At 0.8 GB: ns a byte; times written | At 1.2 GB |
|---|---|---|
| Before | 199; 5.5 | 212; 5.9 |
| With all three | 166; 3.4 | 178; 4.0 |
| And with slots kept from staging, which are otherwise found twice | 165; 3.2 | 180; 3.7, at 1.05 GB |

Those had pieces of a 32nd. As it landed, the two builds then ran side by side three times, for about 207 s of CPU each. The old took in 933, 1,032 and 881 MB, and wrote 6.1, 6.9 and 6.2 times that. The new took in 1,087, 1,167 and 1,020, and wrote 4.6, 4.8 and 4.6 times.
The three weren't timed apart. Keeping slots saved what making their sets cost, so the commit after it takes it back.
What remains is the flat cost of [indexing](cost-of-indexing.md), so one core won't fill a shard in under half an hour. With three cores, that shard took in 9 MB/s, and its last merges went at 85 MB/s.

## The second run

**The question is the same, but for the import: what does a search of full shards wait, each on one core and 4 GB?** The run is designed for the clock.

- It has 12 shards, so that the catalogs and the store are no limit. Their sample gives a looser cut-off than one of 36, which overstates a call's cost.
- Their hosts have six cores for the import. Each replica is then restarted on one of them, in a cgroup of 4 GB, with its files dropped from the kernel's cache.
- The import has a fixed time (`corpus load --for`), and traffic keeps to what has arrived.

## What the second run found

**Full shards were searched, and one core didn't carry its share of the peak.** It ran 26313735 once, on 52 virtual machines with 278 EPYC cores, for 282 core-hours.
The whole corpus arrived: 525,000 repositories and 66 million files. After aging, a shard had 9.9 GB of text in 11.9 GB of files, with two to five large segments.

| Target | Result |
|---|---|
| The peak for ten minutes, through gateways: p99 100 ms, 0.01% given up | **Missed.** p50 454 ms, and 23% given up: 21% refused and 2% with `budget` |
| Pushes meanwhile: acknowledged in 1 s and searchable in 5, at p99 | Met: 0.51 and 4.6 s |
| The checker | No broken promise in 2,072 pushes and 19,700 pages, over the peak and the lost disk. The load found no wrong answer |
| One shard's p99 of 15 ms, at 150 calls a second with cut-offs | **Missed.** p50 9.6 ms, p90 65, p99 433, as the client saw them |
| The wait over 2,000 such shards: p99 100 ms | **Missed.** With hedges, 88% would be given up |
| A replica's share of 1,600 searches a second; of 4,000 | **Missed.** 70% and 97% of calls timed out |
| 0.6 core-seconds and 1,200 reads a search | **Missed.** At the peak a call took 5.5 ms with upkeep, and 3.9 reads. Times 2,000, that is 11 core-seconds and 7,800 reads |
| A replica without its disk serves within 5 minutes | **Not measured.** The script started it while the killed process still held its port, so it ended at once |
| Meanwhile none given up, and p99 250 ms | **Missed,** with that replica down throughout: 56% were given up, and 237 answers lacked a shard and said so |
| Checkpoints | The store took 11 GB during the peak, but no shard had finished its first after 29 minutes |

**The limits bound.** Each replica was allowed one core. Each cgroup reached its 4,000 MB and was refused memory over a million times, and none killed a process. A host's whole page cache was under 700 MB, a process had at most 3.7 GB resident, and each disk served 900 to 1,600 reads a second.

### What differs from the intended shape

- **Two things overstate the cost, by an unknown amount.** The corpus has a 76th of the full size's repositories. So the caller who reads nearly 100,000 private ones reads over half of each shard's private files, where at full size that is under 1%. An owner's files likewise lie on 12 shards and not on 2,000. And 12 shards are each asked for more of the page, or get a looser cut-off.
- The text is generated, with 1.75 times real code's reads. [One shard of real code](../docs/performance/shard.md) had a p99 of 18 to 28 ms at the same rate. This run doesn't say how much of the gap is the text, the callers or the hosts.
- The hosts' tunnels ran on the five other cores, which flatters. Other tenants took 5% of those hosts' time, and 15 to 17% of the gateways' and catalogs'.
- The store kept one copy. Checkpoints began only after the import, with `--checkpoint-every 30s`, so half of the replicas were uploading their whole shard.

### Where the time went

The limit is the busiest role's CPU time in our processes, divided by its cores. That role was the shards in each phase. A host has finished once it has used 99% of its CPU time, and the shares are of the shard hosts' six cores, until 90% had.

| Phase | Took, s | Limit | Half had finished | 90% | The last | Computing | Other work, such as sending | On disk | Other tenants | Waiting |
|---|---|---|---|---|---|---|---|---|---|---|
| The import, of 102 GB | 1,154 | 331 | 1,128 | 1,143 | 1,147 | 29% | 1% | 0% | 7% | 63% |
| Merges after it, with the aging in their midst | 641 | 83 | 606 | 620 | 634 | 13% | 1% | 0% | 3% | 83% |
| The aging alone, of 17 GB | 112 | 33 | 107 | 112 | 112 | 29% | 1% | 0% | 6% | 63% |

The import has no long tail, since all shards go at the pace of the slowest. Gateways held their lines for the shards 86% of the time, and a push waited 4.8 s there, 0.5 for the store and 0.2 for the log. No other role was over 34% busy at the median, and the leader never changed.
A replica used 227 ns a byte at the median (198 to 283), and wrote 6 times its text. The first run had 343 and 12, on other hosts and at a smaller size. The merges wait until a shard has been quiet, and each uses one core. The last host of the aging lost 36% of its time to other tenants.

| A request at the peak, ms | Typical | The slowest 1% |
|---|---|---|
| A search, as its client saw it | 454 | Given up |
| In the gateway's queue | 12 | 326 |
| Beginning | 7 | 49 |
| Its round of calls | 277 | 991 |
| One call: inside its handler; outside; of that, waiting for the replica's core | 6; 16; 9 | 647; 216; 162 |

With idle replicas a search would need about 15 ms: its beginning, a call's 5 ms, and a round trip of 2. But a replica's core was 90% busy at the median (78 to 97%), and its disk 8%, so searches waited for the shards' cores. Gateways were 20% busy, and catalogs 34%.

### What stands in the way

Three replicas were profiled for ten seconds of the peak. Searches took 86% of their time.

| Share of a replica's CPU | Work |
|---|---|
| 34% | Finding and ranking hits. Choosing a blob's best location alone is 13% |
| 25% | Opening the query's candidates, of which 10% keeps them to a scope |
| 24% | Making the caller's masks, of which 18% brings up to date those that are kept for readers of very many files |
| 15%, within those | Copying pages out of the cache. Reading from disk is 4% |
| 3%, and 18% under the lighter load of the twins | The audit for dead content, which looks up every blob of the shard again whenever a merge of runs meets an expired event |

1. **Callers and scopes of the full size's proportions must be measured first,** since up to half of the time may come from the small corpus. The other half alone is nine times the goal of 0.3 ms a call.
2. **The audit should follow what died, and not the size of the shard.** A replica that got no calls used 0.11 to 0.21 cores, and 0.22 to 0.32 while it uploaded.
   Since the run, a shard pauses 30 s between audits for each whole GiB of its content, unless its disk is nearly full. That bounds them to 13 an hour at this size. The gain wasn't measured, and an audit still looks up every blob.
3. **In the import, replicas still stayed full of unwritten text for over 10 s, with idle cores.** Only 9 of 112 readings of the status had both replicas of every shard, though all had one. Our guess that large merges took all three mergers was wrong: [the cause](bugs/a-load-filled-a-replica-with-indexed-text.md) was found later.

### Wrong guesses

I expected the import to be the risk, and spent the preparation on it. The rehearsal's shards had 200 MB, so it showed neither the cost of a call nor the script's race, which took a process that was slow to free its memory.
The rates for the later steps were fixed beforehand, so all but one were far past what a replica could do. Its capacity lies between 150 and 300 calls a second, and wasn't found.

## The third run

**With callers of the full size's proportions, does a full replica on one core and 4 GB carry its share of the peak, and how much more? Do its first checkpoints end meanwhile, and is a lost disk refilled within five minutes?**
One machine can't say. Its page cache hides the disk, and it has no room for a full replica, its copy and its checkpoint, or for twelve uploads that share a store.

It keeps the second run's 12 shards and corpus, so that the two can be compared, with smaller gateways and clients. The aging follows the import at once, and merges get four minutes.

## What the third run found

**One core now carries its share of the peak, but the tails still miss their goals.** It ran 8d289521 once, on 52 virtual machines with 258 EPYC cores, for 40 minutes and about 172 core-hours. A shard had 9.9 GB of text in 11.9 GB of files.
Both the code and the callers differ from the second run. The row with the old callers comes nearest to the code's gain alone, but it had only 40 s, no upload and no checker.

| Target | The second run | This one |
|---|---|---|
| The peak for ten minutes, through gateways: p99 100 ms, 0.01% given up | p50 454 ms; 23% given up | **Missed narrowly.** p50 21 ms, p99 119; 29 of 187,787 given up, or 0.015%. All but two of those were alternations |
| The same, with the old callers | | p50 21 ms, p99 175; 0.10% given up |
| Pushes meanwhile: acknowledged in 1 s and searchable in 5 | 0.51 and 4.6 s | Met: 0.84 and 1.1 s |
| The checker | No broken promise | None, in 3,199 pushes and 65,000 pages. The load found no wrong answer |
| One shard's p99 of 15 ms, at 150 calls a second | 433 ms | **Missed.** p50 4.0 ms and p99 24, with a round trip of 2 |
| The wait over 2,000 such shards: p99 100 ms | 88% given up | **Missed.** p50 51 ms and p99 409, with hedges |
| A replica's share of 1,600 searches a second | 70% timed out | **Missed.** At 600 calls a second, p50 4.0 ms and p99 72. Over 2,000, p50 298 ms and 1.7% given up |
| 4,000 searches a second, with a p99 of 250 ms | | **Missed.** See the ramp below |
| 0.6 core-seconds and 1,200 reads a search | 11 and 7,800 | **Missed.** At 600 a second a call took 1.6 ms with upkeep, and 3.0 reads: 3.2 core-seconds and 6,000 reads. At the peak, with the uploads, it took 2.2 ms and 5.3 |
| A replica without its disk serves within 5 minutes | Not measured | Met: 211 s, of which 182 to copy and 23 to warm |
| Meanwhile none given up, and p99 250 ms | | **Missed.** p99 331 ms, and 88 of 64,827 given up, nearly all alternations with `budget`. No answer lacked a shard |
| First checkpoints | None after 29 minutes | All 12 had ended 9 minutes after the restart. An upload took 189 to 363 s |
| A replica with pushes and no searches | 0.11 to 0.21 cores | 0.045 at the median, and 0.11 at most |
| The import of 102 GB | 1,154 s; 227 ns a byte | 611 s; 185 ns a byte (170 to 242) |

The limits bound as before, and no process was killed. [The same things](#what-differs-from-the-intended-shape) differ from the intended shape, but for the callers and scopes. Other tenants took 0.2 to 9% of a shard host's time, and 10% of the gateways'.
There are still 12 shards, where the goal names 32. With the default `--checkpoint-every`, a full shard's turn comes every 30 minutes, and not every three.

### Where the time went

| A request at the peak, ms | p50 | p99 |
|---|---|---|
| A search, as its client saw it | 21 | 119 |
| Beginning | 3.5 | 20 |
| Its round of calls | 9.0 | 71 |
| One call: inside its handler; outside; of that, waiting for the replica's core | 0.9; 2.8; 0.1 | 24; 20; 1.7 |

- **Replicas had room.** One took about 207 calls and 1,200 reads a second, with the checker's and the hedges. It used 0.43 cores, and 0.7 while it uploaded. Disks were at most 19% busy.
- **Uploads don't explain the tail.** The store took up to 530 MB/s, from 11 replicas at once. Spans of 30 s had a p99 of 75 to 164 ms while they ran, and 80 to 161 otherwise. Pushes paid: their p99 was 0.39 s once the checkpoints were done.
- **Alternations do.** Their p99 was 306 ms, and every other class had 82 to 107.
- **The twin of the lost disk was 90% busy,** with 454 calls a second. Sending the copy was 11% of its profile, and went at 65 MB/s. In the three spans of 19 s with a p99 over 400 ms, other tenants took up to 0.8 of a core on its host. The other spans had 89 to 185.
- **The ramp went from 400 to 2,200 searches a second in 90 s.** Until 900, it gave up under 0.15%, and spans of 5 s had a p99 of 210 to 487 ms. At 1,050 it gave up 7%. Good answers then stayed near 1,050 a second, and the rest were refused. At 950 only the busiest four replicas were full, and the median used 0.74 cores.
- **Half of an idle replica's time sampled its owners for quotas.** It has since been changed to skip a replica that is as it was, which this run didn't test.
- **A restart is cold.** In the first 20 s after all replicas restarted with the kernel's cache dropped, a call made 18 reads, and 1.5% of searches were given up. The ten minutes began after those.

### Wrong guesses

I planned for the second run's import, and this one took half as long. So the replicas restarted a minute before a newer build was ready, and **the gains that followed 8d289521 weren't measured.**
I also took the checkpoint's rate for the limit of its uploads, until reading showed [a lower one](pacing-upkeep.md#a-full-shards-first-checkpoint) in the disk's code.
