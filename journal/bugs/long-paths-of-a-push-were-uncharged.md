# A push's long paths were in no budget

**Found by** a tester of the core.

**How it showed.** Ten pushes that each deleted 80,000 paths of 4,000 random bytes took a gateway to 4.9 GB, against a budget of 576 MiB.

**Cause.** A large push is charged 96 bytes a file, while its packed paths may grow to 384 MiB.

**Fix.** A push whose paths outgrow their charge asks the pool for twice their size. It gets 429 at once if that won't be free when the working pushes have ended, so those that all need more can't wait for each other. A push whose client is slow stays charged for its paths.

**A first fix was wrong.** It let one such push go at a time, by a semaphore. A tester of that fix showed that the waiters kept their memory, which the holder needed back after a pause of its client: 16 pushes stood still for 30 s, and 9 got 429. A silent holder was never broken off, either.

**Tests.** `TestPathsThatPackBadlyAreCharged` and `TestPushesThatAllNeedMoreDoNotWaitForEachOther`.

**Cost.** Of many such pushes at once, some get 429. Real paths pack to about 25 bytes.
