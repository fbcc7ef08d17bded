# GitHub's limit on a query's cost ended every pass of permissions

**How it showed.** A model that compared Spur with GitHub's documentation had a mock end costly queries. Every pass failed, the lease ended, and everyone got 503.

**Cause.** The size of a query was fixed, at 50 lists of 100.

**Fix.** A query that GitHub ends for its cost, or with 502 or 504, is tried again with fewer lists, and then with shorter pages. The size that works is kept for six hours. Only mocks have been tried.

**Cost.** Such an organisation takes more requests. A host that is down gets a few more before the pass fails.

**Tests.** `TestAQueryThatGitHubEndsIsMadeSmaller`.
