# An import unseated the catalogs' leader

**Found by** a model that read the logs of [the deep cluster's first import](../the-deep-cluster.md#faults).

**How it showed.** The leader changed six times with no fault, while the catalogs' machines were over 90% busy. Each change sends all waiting writes round again, and forgets the shards' reports.
No log said why a catalog had taken over, so we can't know which cause that run had. A catalog now logs its reason.

We ran `spur-lab corpus load --concurrency 1000` against `spur up`, with the catalogs, and the gateways or etcd, niced on one core beside ten or twelve busy loops. That showed two causes.

1. **Slow gateways looked cut off.** A report that the leader hasn't answered in 400 ms also goes to a follower, which counts its gateway as seeking a leader for the next 2 s. The leader counts a gateway as heard for only 1 s.
   So once reports took a second, a follower had more seekers than the leader had gateways, though every report was answered.
2. **A stall of etcd looked like the leader's death.** After 1.5 s without an entry, followers append too, and any of the three may land first.

**Fix.** A gateway says how many of its reports a leader has answered, and seeks only while that number stands still. A follower asks a leader whose log is still for a read, and each answer begins its wait anew, for up to 5 s.
In two alternate runs of each build, with all three roles on the slow core, the old one changed its leader once in each, and the new one never.

[Hedged reads](../searches-off-the-leader.md#an-import) had also added to the catalogs' load.

**Tests.** `TestALeaderThatIsSlowToAnswerReportsStays` and `TestALeaderStaysThroughAStallOfEtcd`.

**Cost.** A leader that can read the log but can't write it is replaced after up to 6.5 s, and not 1.5. One that is dead, paused or cut off from etcd is replaced as soon as before.

**Not changed.** A leader whose archive is 5 s stale still gives way to a follower whose store answers, as it must. A store that an import overloads might bring that about.
Nor did we find why one replica of that run didn't serve 240 s after a restart.
