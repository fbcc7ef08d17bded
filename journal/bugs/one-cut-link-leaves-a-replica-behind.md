# One cut link between zones leaves a healthy replica behind

**Found by** a model that recorded clients' requests through faults.

**How it showed.** Only the link between the leader's zone and one other was cut. In 3 of 10 such faults, one or two shards were missing for under a second.

**Cause.** The gateway beyond the cut still passes the log on, so its processes stay until it has failed to forward their reports for 2 s. By then a silent replica's [1.9 s of grace](a-walled-zone-left-healthy-replicas-behind.md) are over.
If its next feeder is in the leader's zone, it has no log for 0.8 s, and the visible epoch passes it. If its twin is in that zone too, its own zone's gateway has no replica to ask.

**Fix.** Before a process moves a stream that hasn't failed, it pings the next feeder. One that is silent for 0.8 s is passed over, and the log goes on meanwhile. Any refusal counts as an answer, so the last release's gateways need no such method.

| Other options, none of them built | Against it |
|---|---|
| A grace of over 3 s | It holds pushes back for as long whenever a process dies, and by then the process counts as down |
| A gateway lets its processes go sooner while the log grows | Just after an election, all gateways might |
| Reports are relayed through another catalog | The leader would count gateways that it doesn't hear, and elections go by that count |

**Test.** `TestAStreamThatWorksIsNotGivenUpForASilentFeeder`. A test with real processes put the feeders in that order, and searched every 50 ms through the cut.
Without the fix it failed in 2 of 2 runs, each with 11 partial answers. With it, 6 runs of 5 s and 4 of 45 s had none.
It wasn't kept: the gateway there has only one replica to ask, so a stall of that process would fail it by chance.

**What was left,** until [pings told whether a gateway reaches the leader](../losing-a-zone.md#when-a-process-moves). Another model attacked this fix and [the pings of the next feeders](a-lost-zones-gateways-came-in-a-row.md). It found nothing worse than before, but shards still went missing with 9, 18 and 24 gateways. By reading, there are three causes.

| Cause | What it saw | A mend that we haven't tried |
|---|---|---|
| Once a dial has timed out, a ping fails at once, which counts as an answer | 11 to 19 answers were partial or 503, about 20 s into a cut | Count that as silence |
| A stream waits out a ping to a feeder that has meanwhile been passed over | 4 to 11 such answers, 2 to 3 s into a cut | End the ping when the pick changes |
| Gateways without the leader answer pings, and a walk through six or more outlasts the 5 s for which each is avoided | 55 to 62 such answers, and a process was down until the cut ended | Have such a gateway refuse pings |

`TestAProcessSoonFindsAFeederThatWorksAcrossACutLink` is marked as expected to fail, and shows the first and the third on a fake clock. No test with real processes cuts one link between zones.

**Cost.** A stream that works moves one round trip later. The leader still doesn't hear the process for about 3 s, and may list it as down for a moment.
