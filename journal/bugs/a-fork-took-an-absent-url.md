# A fork took an absent mirror's URL and its readers

**Found by** a model that tried the manual's caveats.

**How it showed.** A mirrored repository with a reader was deleted on its host. A pass failed with 404. A private fork then took the URL, and the next pass gave its commit to the reader.

**Cause.** Shared history passed for proof, and a fork has it. The absence was forgotten.

**Fix.** The record keeps the commit at which the remote denied having the repository. What returns needs that commit and no new ref, or the host's id, or `--repo`. The first fix compared only the default branch, and a model that read it saw that a fork's other branches would pass. Until then it is stale, and keeps its files, refs and settings.

Asking for `--repo` after every absence would also stop a fork that first comes at the indexed commit. But a proxy answers 404 while its host restarts, and every mirror would stop. That fork, and one that arrives between two passes, give git the same answers as a push does. [A later fix](a-fork-arrived-at-the-indexed-commits.md) tells an absence from an outage.

**Tests.** `TestAForkAtAURLThatWasAbsentGetsNoReaders`, `TestAForkAtAnAbsentURLsVeryCommitBringsNoBranch` and `TestARemoteThatWasAbsentIsFollowedOnceItIsProved`.

**Cost.** A URL with readers that gets a commit during a spell of 404s needs `--repo` once. Over ssh, an absence is known only by the usual hosts' wording.
