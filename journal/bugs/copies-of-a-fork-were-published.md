# Copies of a fork's work were published

**Found by** the random histories of `gitpush`, and a model that attacked the earlier fixes.

**How it showed.** A plain push gave readers a fork's files after a cherry-pick, a squash, or a rebase whose conflict `git commit` had concluded. So did a clone whose `origin` had pointed at the fork for a while, a bare copy with no remote, and a fork's branch under a hook's `spur.repo`.

**Cause.** The reflog shows all of the first kind as made here. Its entries for `origin` don't name a URL. Bare repositories and hooks were exempt from the proofs.

**Fix.** A copied commit needs an original that is the project's own, which its author, time and paths find. No commit may bring a file that an unproved one brought earlier. Only today's branches of `origin` count. A bare repository is known by its folder, and may change that only at the indexed commit. A hook's name covers all refs only in the bare repository that it was given for. `--public` opens no guess from another folder or clone.

At first a commit that concludes a conflict was traced by its author and time too. Those are new, so an own commit of the same second passed for its original, and the test failed now and then.

Some inputs look alike. A squash whose fork has left no trace is like files that were typed here, and passes. A push by d26cf91 is like any program's, and counts as named.

**Tests.** `TestRandomGitLosesNothingLeaksNothingAndHidesNothing`, `TestACopyOfAForksWorkIsAGuess`, `TestWhatOriginHadUnderAForksURLIsAGuess`, `TestACommitThatConcludesARebaseOfAForkIsAGuess`, `TestABareCopyIsTheSameOnlyIfTheUserSaysSo`, `TestAHooksNamePublishesNoForksBranch` and `TestPublicOpensNothingThatHasTakenAPrivateFoldersPlace`.

**Cost.** In a clone that holds unproved commits, four more runs of git for each commit that `origin` lacks. A host that moves to another disk needs a push before its next commits.
