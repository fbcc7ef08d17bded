# Missing or late

**The problem.** A shard that hadn't answered by the end of a round was called missing. That blamed sound shards for [a slow gateway](bug-a-slow-gateway-blamed-the-shards.md), and told its clients
that another gateway would do no better. In a long round the same silence was [called overload](bug-a-stalled-replica-gave-429.md).

**The rule.** A shard is missing if there is evidence against each of its replicas: a failed call, an answer without the shard, or an ignored ping. Otherwise it is late.

| Question | Chosen | Weighed, and not built |
|---|---|---|
| How long must a ping be ignored? | 500 ms, and twice the request's own call to the catalog | A second, as for giving up early. The first search of the default timeout could then never count a paused shard |
| Whose clock? | Ticks of 50 ms that the gateway took. A ticker drops those that it slept through | The time since the ping. A gateway that wakes would find every peer silent, with the answers still in its sockets |
| A gateway that hears nobody? | With several sets of replicas silent, it believes only what the leader says too | Pinging some other process as a witness, which would also cover a request for one set of replicas |
| A replica that answers without the shard? | It has waited 200 ms itself, once | Asking again until the deadline. Every search would take its whole timeout while a shard is restored |
| A late shard in a count or an export? | An error, since neither has a way to say `budget` for it | |

None of the other options was measured.

**What is left.** A process that takes over half a second for a ping can still be called missing, by a request whose time runs out first.
