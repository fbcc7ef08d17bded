# Finding out why a search was slow

**Problem.** The log's line for a slow search had a path and a time. It began at one second, which is also the default timeout, so a
search that was cut short at 900 ms left no line. A 429 left none either.

**Method.** Make searches slow in three ways, and see whether the output names the cause. This was `spur up` with four shard processes on
four threads, over Go, Django and Prometheus (216 MB), on a shared 32-vCPU VM. Each was run once, to read the output and not to measure.

| Cause | What happened | What that changed |
|---|---|---|
| A regex with no literal | 903 ms, of which 691 ms was work | The threshold is half a second |
| One paused process, with two replicas | The slowest of ten searches took 27 ms, and the slowest process named was its healthy twin | The manual says that the field covers only those that answered |
| Three of four paused | 264 ms and then about 53 ms each, marked partial. The log gave addresses, and status gave names. | Status shows addresses too |
| 100 connections of one caller, with a costly regex | 788 of 867 got 429. Another user's three searches took 3 to 127 ms. 80 of the 81 lines about slow or refused searches named the flooder. | See below |

**Wrong guesses.** The queue's time was first taken at admission. Under the flood it read 0.01 ms for searches that had
waited 500, since a search is let in at once for its allowance and waits before its later rounds. It is now summed over all of them.
The first field for the slowest part was a shard's number, which no command maps to a machine. It is now the process's name.

**Callers are in the log, and not in metrics.** A label for each of three million users would swamp Prometheus. One 429 a second is
a sample in which whoever floods is nearly every line.

**Every role exports etcd's metrics,** as zeros, since they are one binary and etcd registers them when it loads. The usual rule,
`etcd_server_has_leader == 0`, would fire for every shard process. So each process exports its role, and the rule leaves the others out.
Made-up series can't show such a thing, so the rules also run on a real Prometheus, where a healthy cluster must have nothing pending.
