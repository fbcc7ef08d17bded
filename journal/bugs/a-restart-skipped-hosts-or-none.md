# A restart skipped hosts and reported success, or couldn't begin

**Found by** a model that tested upgrades and restarts, and a model that followed the operator's procedures with slips.

**How it showed.** After an old `spur restart plan`, a run restarted nothing, and exited with 0. It also skipped a host whose replaced forerunner had woken up. One process with no replica stopped every restart, and `--skip` didn't cover a lost member of etcd.

**Cause.** Any start that differed from the record counted as done. The leader kept the last report under a name, whichever process sent it, and dropped the start from a report with no history. The wait for etcd ignored `--skip`.

**Fix.** A host is done only if it was handed out, and has started since. A run begins anew from a mere plan, and otherwise says when its record began. The leader heeds the later of two processes with one name, and keeps an empty process's start. A skipped host's member is left to the check of the quorum.

**Tests.** `TestAStartThatTheRestartDidNotAskForCountsForNothing`, `TestAReplacedProcessThatWakesUpDoesNotSpeakForItsSuccessor`, `TestASkippedHostsMemberOfEtcdIsNotWaitedFor` and `TestAProcessWithNoReplicaTellsWhenItStarted`.

**Cost.** A process that restarts under a clock that was set back is heard a second later.
