# A zone's return failed more searches than its loss

**How it showed.** At the full width, a zone that was cut off for 45 s failed 40% of searches. In the 20 s after its return, 59 to 77% failed, and 57 answers lacked shards. A run on real machines found it.

**Cause.** The leader lists a process as up at its first report, however far behind the log it is. Its replicas then decline each call, and a gateway counted that as a healthy answer.
So they kept half of their shards' calls, and each was repeated at the twin at once, in a packet of its own.

**Fix.** A gateway takes a replica to be behind once it has declined a shard, or its process has been down. Such a replica goes after its twins, and gets no hedge unless they seem gone.
A probe, at most once a second for each process, ends that. Retries of a wide request now leave as its hedges do, within their budget of packets or with the next batch.

We didn't have the leader list a process as catching up. That needs a change of the log, and it would miss a replica that falls behind without being down.

**Tests.** `TestAReplicaThatDeclinesIsNotAskedUntilItHasCaughtUp`, `TestAReplicaThatIsBehindGetsNoHedgeButStandsInForADeadTwin` and `TestAProcessThatReturnsIsAskedOnlyOnceItHasCaughtUp`.

**Gain.** These are three runs of each in turn, on seven cores of a busy machine, of 5d20ddae and of this fix alone (0751aafa), for the six seconds after the return:

    spur-lab width machines bin/spur --gateways 3 --processes 192 --shards 384 --pushes 100 --repos 200 --mean-files 5 --duration 12s --scenes zone --slowness 1.25

| | p50, ms | Given up | Gateways' packets a second |
|---|---|---|---|
| Before | 202, 914, 218 | 0, 35%, 1.6% | 42,700, 24,600, 39,900 |
| After | 161, 232, 207 | 0, 0.4%, 0.9% | 36,300, 31,700, 32,600 |

An earlier pair went the other way, with 1.1% given up before and 5.9% after. In a model of the full width with a zone behind, the packets fell from 179,000 a second to 134,000, and the round's time didn't change.
The twins still do the zone's work until it has caught up, so the return can be no better than the loss.

**Cost.** A replica that has caught up waits up to a second for its calls. A gateway sends up to one probe a second to each process that is behind.
