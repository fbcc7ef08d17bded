# A first fetch stored one repository's files under another's id

**How it showed.** Git fetches by a path. If that changed hands after the listing, the newcomer's files were pushed with the listed id, and stayed until the next pass.

**Cause.** Later fetches were followed by a request for the id at that path. First fetches were exempt, to spare the host's rate limit.

| Option | Requests to GitHub for 10,000 repositories, by calculation | Against it |
|---|---|---|
| Ask after each fetch | 10,000 | Two hours of the limit |
| Fetch all, list once, and push | 100 | Nothing is searchable until the slowest fetch has ended |
| Ask for 100 paths at once, by GraphQL | 100 | It needs a token, and Gitea has no such call |
| **Fetch a batch, list, and push it** | 500, and up to 31 for each of the five batches | Chosen. Each new repository costs one more `ls-remote`, and the first appear only with their batch |

**Fix.** `batch` in `internal/sync/mirror` explains it. The listing waits for no fetch, since one that hung would hold up its whole host. No import of that size was run.
Organisations that are given apart each need their own listing, so thousands of tiny ones still cost a request each.

**Later fetches** had one gap: an empty repository that took the path wasn't asked about before its emptiness was pushed. It is now. Refs are pushed only at the commits that were listed before the host was asked.

**What remains.** A path that passes to another repository and back again, between the host's two answers, can't be told from one that never moved.

**Tests.** `TestAPathThatChangesHandsBeforeItsFirstFetchIsNotPushed`. The random histories now require the right id of every push, and the old rule fails them at seed 346.
