# A last replica that was a little behind the log was missing

**Found by** models that ran [an overloaded machine with no twin](../twinless-machines.md), and [a cut between two zones](a-cut-between-two-zones-left-a-shard-missing.md) on busy cores.

**How it showed.** Answers lacked a shard, and said so, while its only reachable replica was up. That replica was 700 ms behind the log in the first case, and got no log for up to 3 s in the second.

**Cause.** A replica that is behind declines a call, so that its twin is asked. The gateway took that for proof. The replica waited 700 ms if the call said that there was no twin, but only 200 if the gateway had yet to learn of the twin's loss.

**Fix.** A replica that has declined is asked once more if no other answers, and is told that there is no twin. It then waits for as long as the request can, and if that isn't enough, its shard is late. Only one that is over 10 s behind, or that still replays the log after its start, declines for good.
A process that refuses a call for having too many is late too. Why a starved process got no log for 3 s is still untraced.

**Tests.** `TestALastReplicaThatIsBehindTheLogIsWaitedForAndThenLate`, `TestALastReplicaThatGetsNoLogIsMissingInTheEnd`, `TestOfTwoReplicasThatAreBehindTheFirstToCatchUpAnswers`, `TestAReplicaThatIsFarBehindDoesNotKeepARequestFromATwinThatSeemsLost` and `TestAReplicaThatHasTooManyCallsIsLate`.

**Cost.** While a last replica is further behind than a search can wait, searches take their whole timeout and say `budget`, for up to 10 s at a time. Replicas that all lack a shard get two calls each, where they got one.
