# A follower led an old copy of the log

**How it showed.** A follower was cut off, etcd was copied, and a token was revoked. The copy was put back. The restarted leader refused, but the follower took over, and the token worked a minute later. Found by the review of 688d9fc.

**Cause.** A catalog compared the log with the store once in its life. The later comparisons, before deletes, only logged what they found.

**Fix.** It compares at the start of each term, before it stores anything, and stops wherever it finds the store ahead. Reads don't wait for that, so the old log answers for as long as one listing takes, or while the store is down.

**Test.** `TestAFollowerThatRunsOnDoesNotLeadAnOldCopyOfTheLog`.

**Cost.** One more listing of the archive in each term.
