# Half of the gateways couldn't write in an even cut

**Found by** a model that fixed [a leader behind a firewall](walled-in-leader-kept-the-lead.md), as what that fix left.

**How it showed.** A cut parted the catalogs, with half of the gateways on each side, and both sides reached etcd. Every write on the side without the leader got 503 until the cut ended.

**Cause.** A follower passes writes on only by calling the leader. And it rightly doesn't take over, since the other half would then be no better off.

**Fix.** A follower that hears the leader in the log, and hasn't reached it for 2 s, passes its gateways' calls on through etcd. It puts them at one key, which all catalogs watch, and the answers come back the same way. The lead stays.

| Not chosen | Why |
|---|---|
| Pass the lead back and forth | That was the earlier rule, and it held up both halves |
| Break the tie for the side with most catalogs | The other half still couldn't write |
| Pass shard processes' reports on too | A leader that no gateway reaches would never give way |

**Tests.** `TestBothHalvesOfAnEvenCutWriteIfTheyReachEtcd` and those of package `notes`. The tests of a walled-in leader now check that the lead moves, which a write no longer shows.

**Cost.** A key in etcd, and an idle watch for each catalog. During such a cut, each catalog makes up to 40 more writes to etcd a second, and the far side's commands are stored there twice until the next trim. It needs `spur upgrade finish`.
The leader still calls the far side's shard processes down, so no push waits for them.
