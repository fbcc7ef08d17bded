# In an overload, searches ended with `budget`

**How it showed.** Far past the capacity, 15% of the searches were admitted and ran out of time. A model found it among the journal's caveats.

**Cause.** A long wait had to last 300 ms, so that a stall refused nobody, and the first ceiling was one and a half times the surge's own rate.

**Fix.** A wait that keeps growing while the rate has doubled is no stall. The ceiling is then set at once, from the wait's slope. A search that still runs out of time with nothing, while others are shed, gets 429. In the tests' model, the late answers of a surge fell from 214 to 0 at three times the capacity, from 524 to 184 at five, and from 1,260 to 680 at ten. At ten times, a second's work was admitted before any shard reported a long wait. [A trial on real processes](../overload-on-real-processes.md) showed that, and three more faults. Now the searches in flight grow only gradually, a crowd's line is shed and never let in at once, and long rounds wait in the gateway while a crowd fills the cores.

**Test.** `TestASurgeOfThreeTimesTheCapacityIsRefusedInTime`, `TestASearchThatAnOverloadLeftNoTimeIsRefusedAndNotEmpty`, `TestASurgeOfTenTimesTheCapacityIsRefusedInTime`, `TestACrowdThatOverrunsOneCoreIsRefusedQuicklyAndNeverLetInAtOnce`, `TestLongStepsWaitHereOnlyWhileACrowdFillsTheCores`.

**Cost.** With several gateways, a sudden burst of slow searches may wait 200 ms.
