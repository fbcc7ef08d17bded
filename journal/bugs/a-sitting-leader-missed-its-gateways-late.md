# A leader behind a new firewall left healthy shards behind before it gave way

**Found by** a model that tested the loss of zones.

**How it showed.** A firewall dropped the connections into the leader's zone. From 3 to 4 seconds later, searches in the other zones lacked up to 7 of 9 shards, in 7 of 8 such faults.

**Cause.** [The count of gateways](walled-in-leader-kept-the-lead.md) came early only for a new leader. A sitting one forgot a gateway after 3 seconds, just when it took the processes behind that for down, and went on without them.

**Fix.** An entry counts only the gateways that called in the last second. The lead then moved after 1.6 to 1.9 s, and no answer lacked a shard, in 5 of 5 faults.

**Test.** `TestASittingLeaderMissesAGatewayBeforeItCallsAProcessDown`.

**Cost.** A cut of over a second between the leader and most gateways now brings an election, where it took three. The count still needs `spur upgrade finish`. If just half of the gateways are cut off, the lead moves no sooner than before.
