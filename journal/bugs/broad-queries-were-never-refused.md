# Queries of 10 to 80 times the share were never refused

The review of 688d9fc found these. Each ran until its timeout, and ended with `budget`.

| How it showed | Cause | Fix |
|---|---|---|
| With files of 150 kB, costly regexes left the sample and went to all 128 shards | The allowance ended inside the first file, so text was priced at 2 ns a byte. It was costing 75 | The rate includes what was read of that file, and the rest of it counts once |
| With `limit` 1 | The trial that was needed was longer than the timeout | It is half of the limit at most |
| After 40 early matches. With `limit` 200 the query was refused, with a hint to wait that didn't work | Those hits went on promising more | Hits count by the latter half of the work too. A hint counts on more only if several have come lately |
| Beside a paused process with no twin | The first round took all the time | If the rest seems hopeless, the others get 90 ms of the time that was kept for lines, and half a trial is enough |

[The design](../fair-refusals.md) has the rule.

**Tests.** `TestRefusalsAreFairInBothDirections` and `TestAHopelessSearchIsRefusedBesideASilentShard`.

**Cost.** None beyond that of the design. We first asked for a whole trial in those 90 ms, and a busy machine got through three quarters of one. With half, a page of a third of the limit is refused
one time in 20 on such a machine, where it would have been empty. A machine too busy even for that answers with `budget`.

It was timed against 688d9fc with other fixes, in [the row for 319d667](../cost-of-the-fixes.md).
