# Pushes that waited cut their gateway off from every catalog

**Found by** a model that tested overload and width.

**How it showed.** Over 4,096 pushes with `wait=true` were open on one gateway, behind a monorepo's large push. Every search there got 503 for 48 s. The gateway couldn't pass on reports either, so the awaited pushes couldn't be published.

**Cause.** Each waiter held a call to a catalog, and after 400 ms one to each of the others. A link takes 4,096 calls, and refused all others, whatever their kind.

**Fix.** A gateway's waiters share one call to the leader, `CheckPushes`, which returns with the next entry. Those that have waited long are included less often. Each link is also divided into lanes, so writes or reads that wait leave room for searches and reports. Beside a catalog of format 7, each waiter still calls for itself, in a lane of 256.

Keeping a push's place while it waits was the other option. It would have given 429 to jobs that only wait, and left grants and slow writes able to fill a link.

**Test.** `TestAGatewaysWaitersShareOneCall` and `TestCallsThatWaitLeaveRoomForSearchesAndReports`. With 6,000 waiters on real processes, none of 444 searches failed. That was the finder's script with its eight cores' work on four, where b65a846a failed 162 of 434.

**Cost.** A new call between gateway and leader. A push that is searchable already may wait up to 50 ms for the call that is under way. A gateway has at most 1,024 pushes, and as many other writes, open at one catalog. At first they shared a lane, in which pushes that waited for a slow store would have held up revocations.
