# A kill at the first start left a lone etcd member hanging

**How it showed.** The independent check recovered a backup, and killed `spur up` seven times as it started. Its etcd member then never became ready, and logged nothing.

**Cause.** The Raft log held only its header. etcd makes that file first, and lists the members in it afterwards. On the next start it finds a log, so it founds nothing, and a cluster with no members elects no leader.

**Fix.** A lone member whose last start never finished, and whose log is readable and has no entry, sets its folder aside and starts afresh. It deletes nothing, in case the log was emptied by damage. The catalog then finds an empty etcd, as after any loss of that disk.

**With three members.** The first fix was for a lone member only. A test then killed a founder, the joiner or all three after each change of one member's folder, about 13 kills for each, and all passed. With every `fsync`, `mkdir` and `rename` delayed by 15 ms under `strace` it met about 20 steps, and one hung: both founders had such a log. One alone is no harm, since it still votes for the other. Now any member that starts with such a log sets it aside. One that rejoins is wiped anyway.

**Tests.** `TestALoneMemberStartsAfterAKillBeforeItsFirstEntry`, `TestFoundersThatWereKilledBeforeTheirFirstEntriesStart` and `TestAKillAtAnyStepOfTheFirstStartIsSurvived`.

**Cost.** None.
