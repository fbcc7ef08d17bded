# A cut between two zones left a shard missing

**How it showed.** [An independent tester](../promise-checks.md) cut only the link between two of three zones. In 3 of 10 cuts, answers lacked a shard, and said so.
A gateway in either zone then has only its own zone's replica of the shards that the two share. So the visible epoch must pass neither replica, though each has a twin.

**A wrong guess.** We blamed two constants: a feeder drops its processes after 2 s without the leader, and the visible epoch waits 1.9 s for them. But a feeder that lacks the leader still gives the log. We logged every stall, and found that its process is late for other reasons.

| Cause | Fix |
|---|---|
| The feeder followed a catalog across the link, and took 1.0 to 1.3 s to give it up. It then waited another second for the gateway that had written the bundle, also across the link. Together that is over 1.9 s | A feeder that has lost the leader asks the store after 0.2 s |
| With the leader in the third zone, the process still reported. So it counted as slow, and both pushes and the visible epoch passed it after 0.5 s, before the log had reached it | A replica that hasn't received an entry gets 1.9 s, as a silent one does |
| A read of a slice stayed at a feeder that its process had left. It waited out 2 s there, and then 4 s at the next gateway, if that was across the link too | The read goes on at the new feeder |

The third was found by reading. It would explain the tester's one gap of 5 s, whose process had a feeder across the link, but that run's logs are gone.

| Not chosen | Why |
|---|---|
| Wait for a silent replica until it is down | Every death of a process would hold changes back for 3 s |
| Have a feeder drop its processes after 1 s | Most elections would then end every process's streams |
| Ask the store sooner for every bundle | Feeders would turn to it just when a busy gateway writes to it most |

**Result.** We cut each pair of zones in turn for 4.5 to 6 s, under the checker, with nine gateways and six shard processes. Each gateway was asked about ten times a second.

| Cuts with a missing shard | Before | After |
|---|---|---|
| One or two clusters at a time | 8 of 36 | 0 of 36 |
| Of those, side by side | 3 of 12 | 0 of 12 |
| Four clusters on ten busy cores and a nearly full disk, where even the leader's zone often waited over half a second for the log | 5 of 36 | 4 of 36 |

**Still open.** In the three starved cuts that we read, a process got no log for up to 3 s, soon after it had moved. With more logging and less load, 110 moves showed no such stall, so it wasn't traced.

**Tests.** `TestAFeederThatHasLostTheLeaderWaitsLittleForASilentHolder`, `TestAReplicaThatReportsIsGivenTimeToReceiveTheLog` and `TestAReadOfASliceLeavesASilentFeederWithItsProcess`.

**Cost.** Nothing while the log reaches every replica within half a second. A replica that gets it later now delays pushes, and the visible epoch, by up to 1.9 s each, where it was left behind. That wasn't measured at the full width.
