# Missing or late

**The problem.** A shard that hadn't answered by the end of a round was called missing. That blamed sound shards for [a slow gateway](bugs/a-slow-gateway-blamed-the-shards.md), and told its clients
that another gateway would do no better. In a long round the same silence was [called overload](bugs/a-stalled-replica-gave-429.md).

**The rule.** A shard is missing if there is evidence against each of its replicas: a failed call, an answer without the shard, or an ignored ping. Otherwise it is late.

| Question | Chosen | Not chosen |
|---|---|---|
| How long must a ping be ignored? | 500 ms, and twice the request's own call to the catalog | A second, as for giving up early. The first search of the default timeout could then never count a paused shard |
| Whose clock? | Ticks of 50 ms that the gateway took. A ticker drops those that it slept through | The time since the ping. A gateway that wakes would find every peer silent, with the answers still in its sockets |
| A gateway that hears nobody? | While a peer is silent it pings the others, one each tick, and counts a tick only if one has just answered, or the leader agrees | Suspecting itself when several sets of replicas are silent in one round. That was built first. On 66 shards, a gateway that was cut off in the middle of a search still called all of them missing, since a later round may ask only one set |
| A replica that answers without the shard? | It has waited 200 ms itself, once | Asking again until the deadline. Every search would take its whole timeout while a shard is restored |
| A late shard in a count or an export? | An error, since neither has a way to say `budget` for it | |

Only that one of the other options was tried.

**What is left.** A process that takes over half a second for a ping can still be called missing, by a request whose time runs out first.

## Twins that fall silent together

With both replicas of 1% of the shards gone, nearly every search in the next second waited until its timeout. No wait can tell a dead pair from a stalled one, but the odds can: twins are on different machines, and seldom stall at the same moment.
So in a map of 48 routes or more, replicas that have all ignored pings for 350 ms, from about the same time on, are given up.

| It doesn't apply | Because |
|---|---|
| In a smaller cluster | A pair holds much of the code, and the twins often share a machine |
| To a last replica whose twin went earlier | One process does often stall |
| With a timeout of over 4 s, or to a count | The caller would rather wait |
| For 10 s after any ping was answered in 175 ms or more | The first version lacked this. On a starved machine, 5 to 20% of a benchmark's answers then lacked shards. We didn't find out how many of those the older rule would have lost too |

Twice the calm p99 would need about 150 ms. That is less than TCP takes to resend one packet, so a network that loses a few would make answers partial.
On the benchmark, the p99 of the first 5 s fell from 906 to 525 ms. Each is one run, and the later one had the busier host.

This rule was [later removed](bugs/twins-that-stalled-were-missing.md), since it called shards missing that could answer.
