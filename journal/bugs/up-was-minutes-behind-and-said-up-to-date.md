# `spur up` was five minutes behind, and said "up to date"

**Found by** a model that used a shared clone with 33,000 unreachable commits.

**How it showed.** A new commit wasn't searchable for five minutes, and nor was another repository's. Answers and the status called both fresh.

**Cause.** The check for a fork's text walked those commits. The follower waited for every push before its next look, and called a repository stale only after a push had failed.

**Fix.** That check is gone. Pushes [run in the background](../readers-get-what-origin-lists.md#no-source-holds-up-another), and one that has run for 20 s makes its repository stale.

**Tests.** `TestOriginsThatHangHoldUpNoOtherSource` and `TestARepositoryInWhichGitHangsIsStaleAndHoldsUpNoOther`.

**Cost.** Where a look takes over 0.75 s, looking takes more than a twentieth of the time, since the pause is now bounded.

**What remains.** Eight calls to one host run at once, so eight origins that hang delay the host's other clones. While git hangs in one work tree, no new repository is found.
