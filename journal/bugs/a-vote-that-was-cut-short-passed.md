# A vote that was cut short let a walled-in process have replicas

**How it showed.** `TestANewProcessNeedsEveryGatewayThatReachesTheOthers` failed once in CI. On a busy machine it failed in 2 of 80 runs: the new process, which one gateway couldn't call, had a shard within a second of its start.

**Cause.** A new process reports to any gateway, and moves as soon as it is told which is its own. That ends the first feeder's [vote](one-gateway-judges-reach.md) on it, and cancels the calls to the voters.
A voter that doesn't answer has no vote, so nobody was against. If that verdict came before the feeder had passed the first report on, the leader took the process for reachable and gave it a replica. From then on a majority was enough.

We had also suspected a list of gateways that lacked the newest, and a voter that was too slow. A build that logged each vote showed a cancelled one in each of its five failures in 150 runs.

**Fix.** A vote gives no verdict once its process has left.

**Test.** `TestAVoteThatIsCutShortGivesNoVerdict` has the process leave while a voter is calling it.

**Cost.** None.
