# spur repo create could replace another's settings

**Found by** the review of 688d9fc.

**How it showed.** By reading: it looked for the repository, and then put it with no condition. One that was made in between lost its readers.

**Cause.** Two requests, where the API offers one.

**Fix.** It sends `If-None-Match: *`.

**Tests.** `TestRepoCreateReplacesNothingThatWasMadeMeanwhile`.

**Cost.** None.
