# What a lost zone costs the other two

## The problem

At the full width, in three zones, the loss of one failed two searches in five for as long as it lasted. A study of that run found two causes in where things are placed:

- The first placement cut the machines into two rows, sorted by zone. Without zone a, 41 machines got twice their calls and 38 got no more. The peak was then past what those 41 could do.
- A process's feeder followed from the whole list of gateways. When five of fifteen left the list, 604 of the 672 surviving processes moved, though only 168 had lost their feeder.

## Where twins go

With two replicas in three zones, the survivors do half as much again on average. The question is how to make that so for each of them. The ring's figures are counted from the planner's maps of 2,016 shards, and the others are calculated.

| Option | Most work without a zone | Machines that a search calls, of 126 | With one process to a machine |
|---|---|---|---|
| Two rows, as in 5d20ddae | 2 times | 63 | 2 times |
| Pair each process with a whole twin, and alternate the twins' zones (not built) | 1.5 times | 126 | 2 times, since a process has only one twin |
| **A ring of machines, each overlapping its two neighbours by half** | **1.5 times** | **63** | **1.5 times** |

The ring (`leader/ring.go`) needs nothing of the fan-out, which already sends one call to a process for all of its routes.

It has these costs:

- The loss of one machine now gives each of two machines half as much again, where rows gave five machines a fifth each. A cluster must have that room for a zone's loss anyway, and fewer pairs of machines share a shard.
- With one process to a machine, there are twice as many routes. While a zone is lost, every search calls every survivor, so its calls double though its shards grow only by half.
- In a model of the fan-out, with one process to a machine, calls at the peak rose from 189,000 to 248,000 a second. Probably a process keeps one of its routes and yields the other. On [simulated machines](simulated-machines.md) the peak's p99 was also a tenth worse than 5d20ddae's, and the ring is a suspect. Its own gain and cost haven't been timed apart from the other changes.
- Only a first placement of equal machines is a ring. We worked through a greedy chain for unequal machines on paper: its overlaps drift, and it doesn't close. Those clusters keep the rows, and so do clusters that were placed earlier. Repairs and new machines don't restore the balance between zones either. That needs moves which the planner doesn't yet make.

## Who feeds whom

| Option | Against it |
|---|---|
| Rendezvous hashing of processes, or of a few hundred fixed ranges | It is stable, but a gateway reads each bundle once for each range. By calculation that is 17 reads in place of 3 |
| Keep absent gateways in the list for some minutes | Each gateway remembers its own list, and a new leader knows none. Two gateways that disagree send a process back and forth |
| Let processes move later, and at random times | The same 604 move, and a lost gateway's processes all go to one other |
| **Feed each process from its own zone** | Gateways must be told their zone. Each reads slices for a fifth of the shards, where it read two fifteenths |

With the last, a lost zone takes its processes and their feeders together, so no survivor moves and no gateway gets more to feed (`TestTheLossOfAZoneMovesNoOtherZonesProcess`). Ticks also stay within a zone.
Zones count only while every listed gateway names one. That keeps gateways of this release and of 5d20ddae agreed during an upgrade, with no change of the log.

The first version gave twins one feeder wherever they shared a zone, or only one of their zones had gateways enough. With one zone's name on every machine, that was 1,992 of 2,000 shards. An independent tester found it by reading. Such processes now take their feeder by shard, and pass over their twins'.

## When a process moves

A process kept a list of the feeders that had failed in the last 5 s, and tried the others in turn. Pings had been added twice to pass over silent ones, but any quick error counted as an answer, and so did a gateway that had no leader.

Now a ping says whether the gateway has reached the leader, and heard the log, within the last second. When a stream fails, the process pings the next gateways 40 ms apart, and takes the first that is fit. If none is fit, it moves only to one that is fitter than its own, so an election moves nobody. The list of failures and both special cases are gone.

| On a fake clock | 5d20ddae | Now |
|---|---|---|
| Six silent gateways in a row | 1.66 s | 1.03 s |
| Six that have lost the leader, or whose dials fail at once | 4.98 s | 0.83 s |

The first column follows from its waits of 0.83 s each. With real processes, we cut the link between the leader's zone and one other for 30 s, with 18 gateways and 18 shard processes, three times for each release in turn, on a busy machine.
Neither release gave a partial answer in 1,460 searches, so this didn't reproduce the missing shards that the tester of 5d20ddae saw. Processes gave up a feeder 21, 18 and 22 times before, and 6, 6 and 5 times now, which is the cut zone's six.

An independent tester later saw answers lack a shard in 3 of 10 such cuts, [much as on 5d20ddae](promise-checks.md). A gateway drops its processes only after 2 s without the leader, and the visible epoch waits 1.9 s for them. So this change didn't end that known issue. [Its causes were others](bugs/a-cut-between-two-zones-left-a-shard-missing.md).

**A wrong turn.** The first draft had a process ask the leader for new gateways twice a second for as long as none was fit. While etcd has no majority that is every process, so each question now waits for three more searches that find nobody.
