# A second pusher's true changes got 400

**Found by** a model that tested the write path.

**How it showed.** One pusher sent a commit in full, and another the changes that lead to it. The second was told that the commit has other files.

**Cause.** Whatever couldn't be compared was called other files.

**Fix.** Changes from an older base that contradict nothing get 409. A token that can only push gets 409 either way, so the answer confirms no guess.

**Tests.** `TestTheTrueChangesOfACommitThatCameInFullAreNotCalledOtherFiles`.

**Cost.** None.
