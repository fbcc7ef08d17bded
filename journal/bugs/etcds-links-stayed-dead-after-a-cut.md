# Two members of etcd stayed apart long after a cut had ended

**Found by** a model that ran seed 47401 again, with one zone lost at a time.

**How it showed.** A zone was cut off twice, and came back. The status was healthy. Then another zone was killed, and the two members that were left had no leader for 22 s. Every write got 503.

**Cause.** Raft's streams are meant to end after 5 silent seconds. But etcd 3.7 sets that timeout in its transport's `Dial`, which `DialContext` overrides. The writer's timeout never fires, since heartbeats fit in the socket's buffer.
So a stream outlives a cut, and is dead until TCP next tries again, with waits that double up to 2 minutes. Two followers don't need each other until their leader goes, so the status shows nothing.

**Fix.** On Linux, the peer port's connections fail once nothing has been acknowledged for 5 seconds (`TCP_USER_TIMEOUT`). etcd then sends by new connections.

The two followers were cut apart, and their leader was killed 3 s after the cut had ended. The next write took this long, in one run each:

| Cut | Before | After |
|---|---|---|
| None | 0.4 s | 0.9 s |
| 16 s | 10.5 s | 0.4 s |
| 33 s | 21.7 s | 0.6 s |

**Test.** `TestMembersGiveUpConnectionsThatCarryNothing`. The other fault tests cut links in proxies, whose kernel goes on acknowledging, so they couldn't show it.

**Cost.** None was seen. Other systems than Linux behave as before.
