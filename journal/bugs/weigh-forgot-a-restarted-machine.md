# `spur weigh` forgot the speed of a machine that had restarted

**How it showed.** A model that followed the manual weighed the machines again after a restart. That one went back to "not measured", which gives a slow machine a full share.

**Cause.** The command replaces all speeds, and a process's measurements end with it.

**Fix.** A machine with no new speed keeps its last.

**Test.** `TestAMachineThatHasJustRestartedKeepsItsSpeed`.

**Cost.** None.
