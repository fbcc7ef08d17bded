# A clone that `spur up` came to leave out wasn't called stale

**How it showed.** A clone under a followed path became ignored, or lost its `.git`. The follower logged that once and stopped updating it, and answers went on calling it fresh. A model that tested the rules for folders found it.

**Cause.** The follower cleared the mark on purpose, since no push would have withdrawn it once the clone was back at the same commit.

**Fix.** Being left out is recorded as a failure, like a folder that can't be read. So the repository is stale meanwhile, and is pushed as soon as it is found again. The flag `isLeftOut` went.

**Test.** `TestACloneIsStaleWhileItIsLeftOut`.

**What remains.** A restarted `spur up` doesn't know what an earlier one followed, and withdraws the mark, as it does for a path that is no longer given.
