# The first push after `spur adopt-store` got 503

**How it showed.** A tester of the promises pushed as soon as the cluster was ready on its new store, and was told that this store isn't the cluster's.

**Cause.** A catalog answers reads before it leads, and until it has marked the new store the log names the old marker.

**Fix.** A process whose store lacks the marker waits up to 3 seconds for the log to name another.

**Test.** `TestAProofWaitsForTheFirstMarkerOfAnAdoptedStore`.

**Cost.** A gateway on the wrong store takes 3 seconds to refuse a push.
