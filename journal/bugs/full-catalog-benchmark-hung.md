# The benchmark of a full catalog hung

**Found by** a model that tested the catalog at size.

**How it showed.** `BenchmarkFullSize` never ended, at any size.

**Cause.** Its catalog lacked two settings and refused to start, and the wait for it had no bound.

**Fix.** It has them, and the wait fails.

**Test.** The benchmark itself.

**Cost.** None.
