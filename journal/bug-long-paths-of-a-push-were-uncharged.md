# A push's long paths were in no budget

**Found by** a tester of the core.

**How it showed.** Ten pushes that each deleted 80,000 paths of 4,000 random bytes took a gateway to 4.9 GB, against a budget of 576 MiB.

**Cause.** A large push is charged 96 bytes a file, while its packed paths may grow to 384 MiB.

**Fix.** Only one push at a time may have paths past its charge. Asking the pool for more could deadlock, since several pushes would each hold a part. A push whose client is slow stays charged for its paths.

**Tests.** `TestPushesWhosePathsPackBadlyGoOneAtATime`.

**Cost.** A second such push waits up to 30 s, and then gets 429. Real paths pack to about 25 bytes.
