# Lists of repositories hid lag, and were stale

**Found by** the review of 688d9fc.

**How it showed.** Both lists gave `lag_seconds` 0 for a repository that was 13 s behind. While shards were paused, they lacked a new repository, and `GET repos` had the older acknowledged commit.

**Cause.** The lists read rows at the visible epoch, and each had its own code, which set no lag.

**Fix.** They read current rows. One function gives those, and a single repository's, their indexed commit and lag.

**Tests.** `TestListsShowWhatARepositorysOwnRowShows`.

**Cost.** A page with a repository that is behind walks the list of waiting pushes once.
