# In an overload, searches ended with `budget`

**How it showed.** Far past the capacity, 15% of the searches were admitted and ran out of time. A model found it among the journal's caveats.

**Cause.** A long wait had to last 300 ms, so that a stall refused nobody, and the first ceiling was one and a half times the surge's own rate.

**Fix.** A wait that keeps growing while the rate has doubled is no stall. The ceiling is then set at once, from the wait's slope. A search that still runs out of time with nothing, while others are shed, gets 429. In the tests' model, the late answers of a surge fell from 214 to 0 at three times the capacity, from 524 to 184 at five, and from 1,260 to 680 at ten. **Those are still open:** at ten times, a second's work is admitted before any shard reports a long wait. A bound on searches in flight would catch it, but would let hidden code decide a 429. None of this was run on real machines.

**Test.** `TestASurgeOfThreeTimesTheCapacityIsRefusedInTime`, `TestASearchThatAnOverloadLeftNoTimeIsRefusedAndNotEmpty`. `TestASurgeOfTenTimesTheCapacityIsRefusedInTime` is marked.

**Cost.** None known.
