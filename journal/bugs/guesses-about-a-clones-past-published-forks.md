# Guesses about a clone's past published forks, and refused own work

**Found by** models that tested the earlier fixes.

**How it showed.** Readers got a fork's branch after `origin` had pointed at the fork and `git fetch origin main` had run. They got a squash that no ref led to, and a copy that was edited in every file.
A push was refused after `git rebase --quit`, for a cherry-pick that changed more files than its original, and for a commit that another URL had given too.

**Cause.** `origin/*` counted as the project's unless there was a sign against it, and each way to copy a commit had its own tracing.

**Fix.** [Three proofs](../proving-a-commit.md) replace those rules. That page also has two refusals that no rule can end.

**Tests.** `TestAForksBranchStaysAGuessAfterAFetchOfOneBranch`, `TestASquashOfAForkThatHasLeftNoTraceIsAGuess`, `TestAForksWorkIsAGuessHoweverItIsCopied`, `TestWorkThatWasWrittenHereIsFollowedBesideAFork` and `TestWhatOriginListsIsFollowed`.

**Cost.** A push that would be refused asks the clone's remote first.
