# `spur sync` ignored `Retry-After`, new tokens and passing failures

**How it showed.** A git host that answered 429 was asked again for every repository. A replaced token got 401 until a restart. One 502 lost a whole listing, and without a token every failure was blamed on that.

**Fix.** Each host has one pause, which all its repositories keep. Git prints no headers, so the status and `Retry-After` are read from its trace, through a pipe.
Token files are read for each use. A page is tried four times, and a refusal's remedy follows from its status.

**What failed.** At first a job was repeated after every 429. Against a host that names no time, that took seven minutes for one repository. Now a job waits once, and only if the host named a time.
The longest unchecked go first in a pass, so that a long pause doesn't always fall on the same ones.

**Tests.** `TestAHostThatAsksToWaitIsLeftAloneAndNoOther`, `TestAPageThatFailsOnceIsAskedForAgain` and `TestARunningSyncTakesNewTokensForGiteaAndSpur`.
