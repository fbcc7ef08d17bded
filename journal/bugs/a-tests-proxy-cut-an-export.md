# A test's proxy cut an export short

**How it showed.** `TestFinishingARollingUpgradeFailsNoRequest` failed once on a busy machine: an export ended with `unexpected EOF`, about when the upgrade was finished. That timing misled me at first.

**Cause.** The test's load balancer logged `use of closed network connection`, so it had closed its own connection to the gateway. Go's client reads a request's body once more after the last byte. By then Go's server had closed that body, since the answer had begun. A small program that delays that read gave the same two errors.

**Fix.** All of the tests' proxies now keep that read from the body, in `harness.Forward`. The small program then passed. The balancer still repeats no request, and the test's rules, load and seed are as they were.
