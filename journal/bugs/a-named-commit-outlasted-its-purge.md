# A commit that `--repo` pushed outlasted its purge, and a cleaned tag went back

**How it showed.** A model that tested the rules on evidence pushed an origin's tip with `--repo`, from CI's kinds of checkout: detached with no `origin/HEAD`, on a branch of another name, and a `--mirror` clone. The origin purged the commit, and strangers still found it.
It also named a tag that had been moved to a cleaning commit. After `git fetch --force --tags`, a plain push published the origin's old tag, key and all.

**Cause.** `--repo` guessed from the tracking branches whether the origin had the commit, and stored the guess as a fact. A wrong no kept a purged secret, and a wrong yes let an earlier commit replace a cleaned one. A bare clone, or a fetch by URL, leaves nothing to guess from.

**Fix.** Where there are readers, the push asks the origin once it has landed. Until the origin has answered, a commit that may be its own has the evidence `unchecked`: the first check withholds it if the origin lacks it, and no earlier commit replaces it. An older client's `--repo` has that evidence too.
See [the options](../evidence-for-readers.md#a-push-by-name).

**Cost.** Such a push makes one listing of the origin, and waits 15 s for one that hangs. A commit that was named while private, from another of the origin's branches, needs `--repo` again after its first check.

**Tests.** `TestOriginWithdrawsANamedCommitHoweverItWasCheckedOut`, `TestACleanedCommitOnAnotherOfOriginsBranchesNeverGivesWayToMain`, `TestATagThatWasNamedAtACleanedCommitNeverGoesBack`, and the random histories of git.
