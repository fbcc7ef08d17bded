# An etcd disk from before a recovery overwrote the other two

**Found by** a tester of the operator's tools.

**How it showed.** One host's etcd folder was put back from before a `spur recover`. That member won the next election, and every entry since the recovery left etcd. With a shorter old log, it joined quietly and served the old keys.

**Cause.** A recovery founds a new Raft cluster under the same identity, with terms from 1. Members compared the logs of different clusters.

**Fix.** Each founding has a random name, agreed through etcd and kept beside the log. A disk counts as empty if both others have another name. If names differ and no two agree, nobody starts. etcd's own cluster token would have to be agreed before the first start, and folders that exist keep theirs.

**Tests.** `TestADiskFromBeforeARecoveryIsRefilled`.

**Cost.** At the first start after the upgrade, the third member has no name yet, and is refilled.
