# A count of lines stood above another query's results

**How it showed.** Found by the review of 688d9fc. A count or an export that ended after the next search put its outcome above that search, with no query named.

**Cause.** Both outlived their view, and their outcome went to a banner.

**Fix.** A count ends with its view. A download goes on under a heading with its query, where it can also be cancelled.

**Test.** `TestPage`: numbers stay with their query.

**Cost.** None.
