# A last copy healed nothing once its process no longer held the shard

**Found by** testers of operations and of the promises.

**How it showed.** A process that had been drained, or had come back after its shard was rebuilt elsewhere, kept the last good copy of some content in its `set-aside`. The repository stayed damaged until the operator moved that folder.

**Cause.** A refill asks only the replicas of each blob's shard.

**Options.** Only the last was built.

| Way | Why not |
|---|---|
| A refill asks every process | A thousand calls for each try, and any slow process delays it |
| Processes report their folders, and a refill asks those that have one | Gateways and replicas would both wait for a slow process whose folder has nothing of use, and a replica does so while it stages |
| The process brings the content to the replicas | |

**Fix.** While any repository is damaged, a process with a folder of a shard that it doesn't hold reads the damaged repositories' trees, and offers their blobs' ids to that shard's replicas.
Each borrows those that it lacks, as it would from a twin and with the same checks, and saves them in its own `.rescued` folder. A refill finds them there, and hasn't changed.

The process keeps its copy and remembers nothing, so a restart of either side, a wiped replica or another move only takes another offer. Offers begin within seconds of a start, a move or a loss, and then become rarer, as refills do.

**Tests.** `TestALastCopyHealsFromAProcessThatNoLongerHoldsItsShard`, `TestContentHealsFromFormerHoldersThatComeBackInTurnBesideOneThatIsPaused` and `TestOnlyWhatIsOfferedAndLackingIsRescuedFromALender`.

The first test's limit of 20 seconds was widened, for fear that the jitter of offers and of refills could add up to that. This was undone, since healing took 1 to 13 seconds in 80 runs on busy cores.
The system got the slack: the first offer is made at once, and one that fails, as while the replica is still being restored, is soon repeated.

**Cost.** One more call between shard processes, `Offer`. A process with such a folder asks a catalog every 5 seconds whether anything is damaged, and one without asks nothing.
While something is, each round of offers reads the trees of the damaged repositories once. Content that was handed over is on more disks until it has healed them.
After a long time of damage, an offer and the refill that follows it can each take 10 minutes to come.
