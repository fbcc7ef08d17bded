# `spur recover` ran beside a cluster whose leader had just stopped

**How it showed.** On three machines, the leader's was stopped and recovered while the others ran. The command said that no write was missing, and stored a seed. The other catalogs then
exited, and all three needed `--accept-loss`. Found by a tester of operations. 688d9fc skips the check too, but its catalogs went on.

**Cause.** The check that the archive stands still didn't wait if that ended closed. But a leader that stops alone closes it too, and a follower takes over about 1.5 seconds later.

**Fix.** It waits its 4 seconds after a `closed` object as after an `open` one. Waiting only if that object is young would depend on two machines' clocks.

**Test.** `TestARecoveryIsRefusedJustAfterTheLeaderOfARunningClusterHasStopped`.

**Cost.** A recovery after a clean stop takes at least 4 seconds.
