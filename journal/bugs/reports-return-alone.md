# Reports went back alone to a silent gateway

**Found by** a developer, while mending a test.

**How it showed.** While tracing why `TestASoleReplicaIndexesLate` failed by chance, we polled the status. Sound processes that were cut off from one of two gateways served no shard for 1 to 3 seconds, about every 15 seconds.

**Cause.** Each of a process's streams had its own timer for the return to its usual gateway. The log's stream leaves a silent gateway after 0.8 s, and takes the others with it. The stream of reports waits 2.5 s. When it returned alone, the leader heard nothing for about the 3 s after which it takes a process for down.

**Fix.** The timer that fires first wakes every stream, so that they return together.

**Tests.** `TestStreamsReturnToTheirOwnFeederTogether`, in virtual time. Without the fix the two streams left 2.8 s apart. In eight clusters that were polled for 50 s each, no such gap came after the fix. Before it, five of eight had one.

**Cost.** None on the path of a search or a push. The process still spends 0.8 s on each try of a silent gateway.
