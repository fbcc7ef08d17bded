# A ping that failed counted as hearing

**Found by** a model that reviewed the code.

**How it showed.** In a unit test. For 100 ms after a failed ping, a gateway told others that it reached the process. They would take that detour, and call a dead process's shards late and not missing.

**Cause.** One time stood both for the last answer and for the start of the silence that paces pings.

**Fix.** They are two fields, and only an answer moves the first.

**Test.** `TestOnlyAnAnswerCountsAsHearing`.

**Cost.** None.
