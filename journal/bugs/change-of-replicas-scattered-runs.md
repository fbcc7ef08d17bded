# A change of the replicas scattered each process's shards

**How it showed.** A model that read the journal's caveats listed it. After `spur resize --replicas` no answer changed, but a search made up to five times the calls.

**Cause.** Each process builds four replicas at a time, so new ones went wherever there was room just then. Balancing then joined no runs, since any single move makes the load uneven.

**Fix.** The leader plans the whole change at once. It cuts the shards into a block for each process, and matches blocks to processes so that each gains or loses one, at an end of its run if it can.

| On 12 simulated processes with 120 shards | Runs with 2, 3, 1 and 2 replicas |
|---|---|
| Before, with 306 copies made | 12, 43, 25, 47 |
| Tried: drop the replica that continues no run | 12, 43, 12, 42. With 240 shards it gained nothing |
| Tried: swap two replicas whenever that makes runs longer | It hadn't settled after 99 swaps, each of which copies two shards. Three tests of placement failed, one since lost machines no longer got their layout back |
| **Matching blocks**, with 240 copies, the least possible | 12, 15, 12, 12 |

With 2,000 shards on 1,000 processes, the runs at three replicas fell from 1,875 to 1,257. Going down to one had copied 1,445 replicas, and now copies none. Dealing all shards anew wasn't built, since it would copy most of the cluster.

The first version lost its plan at an election, and a simulation made it panic when no process was up. A leader now finds the plan from the map (`TestAChangeOfTheReplicasLeavesRunsWholeAcrossAnElection`), and makes none without a process (`TestPlacementSettlesAfterAnyOutages`).

**Test.** `TestChangesOfTheReplicasLeaveRunsWhole` and `TestAChangeOfTheReplicasCopiesNoMoreThanItMust`.

**Cost.** With fewer shards than processes, a simulation made up to two more copies for each change.

## Unequal weights or shards

Equal blocks don't suit those, so they were left as they had been. Using the blocks all the same was tried, and not kept: 32 runs became 40 in place of 45, for 153 copies in place of 129.

**Fix.** The plan walks along the shards, and gives each process one stretch of the length that it is due. Those that hold the last shards go first. If every zone is to have as many replicas, a process's due is its part of its zone.

| A third replica, with weights of 2 to 4 | Runs with two | With three: before; after | Copies: before; after |
|---|---|---|---|
| 120 shards on 12 machines | 22 | 48; 34 | 121; 122 |
| 1,000 on 50 | 124 | 350; 172 | 1,000; 1,001 |
| 600 on 30, in three zones | 118 | 237; 142 | 618; 601 |

Dues that ignored the zones left 212 runs in the last row, for 674 copies. The same walk for a replica fewer left more runs than dropping the newest does (182 against 108), so that isn't planned. Going down to one replica on unequal machines still copies about half of the shards.

**Test.** `TestAChangeOfTheReplicasLeavesRunsWholeOnUnequalMachines` and `TestAThirdReplicaGivesEachUnequalMachineOneMoreRun`.
