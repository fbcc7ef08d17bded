# The checker took an empty folder for a leak

**How it showed.** `TestEachRoleIsKilledPausedAndCutOff/gateway` failed once on a very busy machine, before any fault. The rule `snapshot` said that an anonymous caller had listed a repository that was private at the snapshot.

**Cause.** The checker held that a repository is in every snapshot that is taken after its first push was acknowledged. But a push waits for no shard, so searches can still be at an earlier epoch.
At such a snapshot, a caller who can read the repository now finds it empty, with no commit. The checker allowed that only for a push that was answered after the search began.

The failed run's record wasn't kept, so its answer wasn't seen, and a folder with files would have given the same message. The message now quotes the answer. The run's seed creates a repository by a push, makes it public, and lists it anonymously at a search's snapshot, all in the first 0.3 seconds.
Sixty short runs with that seed passed. With a shard paused during the push and the search, those steps gave the empty folder, and 404 for the file. With the repository in the snapshot, both got 404.

**Fix.** A repository is certainly in a snapshot once a change of its settings has been answered, or one of its commits has been shown as searchable, or if any answer shows a commit of it at that snapshot. Otherwise it may be empty there. Any commit, file or entry still breaks a rule.

**Tests.** `TestASnapshotMayLackARepositoryThatOnlyAPushHasMade` for the checker, and `TestARepositoryOpenedSinceIsEmptyAtASnapshotThatLacksItAndHiddenAtOneThatHasIt` for the catalog.

**Cost.** None. The product is unchanged.
