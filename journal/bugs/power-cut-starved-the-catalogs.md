# After a power cut, a wide cluster never came back

**How it showed.** In [the first run of owners on real machines](../first-run-of-owners.md), every machine lost power just after the peak. Six minutes later no search was answered. The three catalogs had all their cores full, 82% of it in `Follow`, and took the lead from each other every few seconds.

**Cause.** A restarted feeder keeps only the log's head, and each replica is up to 30 s behind that. For each such follower the feeder opened a stream from a catalog, which decoded and encoded 1 MiB of updates for it. There were 2,016 replicas.
A follower that hears nothing for 0.8 s leaves for another feeder, which asked again. So no page arrived in time, and all the work was thrown away. That broke two rules: overload must make no more work, and the catalogs must have tens of clients and not thousands. d26cf91 has the same code.

**A wrong guess.** I expected the cluster to recover if its shard processes were paused and let go one machine at a time, over 42 s. It didn't.

**Options.**

| | Verdict |
|---|---|
| A bound on such reads in the catalog | It protects the catalog, and leaves 2,016 times the work. Not built |
| Pages shared in the feeder, read in order of arrival | Built first. Followers at falling epochs each miss the last page, so 10 pages took 17 reads even in a kind order |
| **Shared pages, read for the follower that is furthest behind** | Chosen. That page also serves those just ahead |

**Fix.** `feeder.past` reads one page at a time, at most five a second, and keeps 32 of them for 30 s. A waiting follower gets signs of life. A page is kept even if its follower has left.

**Measured** on one busy machine, once each: `spur up --shards 1000 --nodes 12`, 20 s of 400 pushes a second, and then `kill -9` of every process. Before, it had not come back after 79 s, and the catalog had used 271 s of CPU. With the fix all shards were whole after 8 s, for 1.7 s of the catalog's CPU.

**Tests.** `TestFollowersThatAreAllFarBehindShareOneReader` and `TestAPageOutlivesTheFollowerThatAskedButNotTheLogsFloor`.

**Cost.** A gateway holds up to about 130 MB of pages while processes catch up, which is an estimate. One replica can read at most 5 MiB of old log a second.

## Then the store

On real machines the catalogs now stayed calm, and a third of the shards stayed missing. Each gateway had 1,450 reads of slices under way, and Garage answered almost none within its own timeouts.

| Tried | Result |
|---|---|
| At most 16 reads at once in each feeder | Half of the shards were still missing after 80 s. Each gateway had 12,000 reads in line for 1,800 callers |
| That, and a feeder whose line moves answers `busy` | All shards served after 30 s, in one run |

The bound alone failed because a replica gives a feeder 2 s, and then asks the next. Its own feeder reads a bundle once for all of its shards, but another reads it for that shard alone, and goes on after the caller has left. So waiting made more work.
Now a process that hears `busy` waits at its own feeder, and a feeder with a line takes on nothing for shards that it doesn't feed. One whose store has stalled doesn't say `busy`, and is left as before.

**Tests.** `TestALongLineOfReadsFailsNoCallerAndOverrunsNoStore`, `TestAFeederWhoseStoreHasStalledDoesNotSayThatItIsBusy` and `TestAProcessWaitsForABusyFeederAtItsOwn`. No test on real processes has a store slow enough to show it.

**Cost.** On a store that takes a second for a request, a feeder reads at most 16 bundles a second, where it had no bound. That wasn't timed.
While lines move, a read that hangs costs up to a minute where it cost 2 s.

**A later change.** A review found that time in line counted against a read's minute, so in a longer line reads were cancelled midway. In a simulation of 1,600 callers and reads of 900 ms, 267 to 644 slices came a minute. With the wait limited to 30 s, about 1,060 did. That limit hasn't run on real machines.

**A fault of that fix.** A process whose own feeder couldn't reach the store was sent back to it by every other, for as long as their lines moved. Now, if its own fails just after another has said `busy`, the whole process moves to that other for a minute.
That one then feeds it, and reads each bundle once for all of its shards. A feeder that is merely busy is never left, nor is any when the store answers nobody, and a process moves at most once a minute. So waiting still makes no more work.
The tests are `TestAProcessLeavesAFeederThatCannotReachTheStoreWhileOthersAreBusy` and `TestASliceThatEachFeederFailsToReadCausesOneDetour`. It hasn't run on real machines.
