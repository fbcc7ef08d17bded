# Verification passed a destroyed tree

**Found by** the review of 688d9fc.

**How it showed.** After a stored tree was zeroed, `spur verify` found 0 mismatches until the gateway restarted.

**Cause.** It read through the gateway's cache, and then through other gateways'.

**Fix.** Each run has a tree store of its own, with no holders.

**Tests.** `TestATreeThatOnlyTheCacheHoldsIsBad`.

**Cost.** Recent trees are read from the store too.
