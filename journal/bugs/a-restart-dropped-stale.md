# A restart dropped stale

**Found by** a model that tested pushing and mirroring.

**How it showed.** A clone that had lost its `.git` looked fresh after a restart.

**Cause.** A new follower knew nothing of it.

**Fix.** It recalls those from the server's list. A clone that came to be ignored between two runs may be another pusher's, so it is stale only while it is behind.

**Test.** `TestALeftOutCloneStaysStaleThroughARestart` and `TestACloneThatWasIgnoredBetweenTwoRunsIsStaleWhileItIsBehind`.

**Cost.** Not measured.
