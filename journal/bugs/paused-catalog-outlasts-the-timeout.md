# With the catalog paused, a search outlasted its timeout

**How it showed.** Found by the review of 688d9fc. A search with a timeout of 100 or 1,000 ms got its 503 after 2 seconds.

**Cause.** Each call to the catalog had 2 seconds, whatever the request had left.

**Fix.** It has what the request has left, up to those 2 seconds. It still has at least 500 ms, as a round of calls to the shards has 300: with none, the shortest timeouts could never be answered.

**Test.** `TestASilentCatalogIsGivenUpByTheTimeout`.

**Cost.** A search whose catalog is silent for between its timeout and 2 seconds now gets 503, where it got a late answer.
