# Counts left default branches out

**Found by** a model that tested clients, and one that tested a record of requests.

**How it showed.** Lists with room to spare lacked repositories.

**Cause.** Refs used up the limit, and what only `ref:HEAD` selects was never listed.

**Fix.** Only default branches count against it. The others are listed, which costs up to 20 calls to the catalog. It wasn't timed.

**Tests.** `TestCountsWithRefsLeaveNoGroupOut`.
