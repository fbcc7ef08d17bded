# The page's totals were of another commit than its list

**How it showed.** Found by the review of 688d9fc. After a push, the heading said 40 files over a list of 60, and a count of lines disagreed with the heading.

**Cause.** Counts, exports and a suggestion's search each took the newest snapshot.

**Fix.** All name the first page's snapshot. If that has expired, an export or a count of lines takes the newest and says so: refusing would have broken the button on any page left open for 5 minutes.

**Test.** `TestPage`: numbers are of the list's commit, a suggestion is of the same commit.

**Cost.** None.
