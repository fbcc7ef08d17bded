# A restart of a sync accepted the fork that it had refused

**Found by** a model that tested mirrors on real processes.

**How it showed.** A service ran `spur sync --repo NAME URL`, and refused a private fork at that URL. After a restart, the original's readers got it.

**Cause.** `--repo` counted as the user's word once in each process.

**Fix.** Without `--once`, it counts only for a repository that doesn't come from that URL yet, and to which its record has never pushed. A tester found the need for the second: a restart took the repository back from the original's new URL (`TestARestartedSyncTakesNoRepositoryBackFromItsNewURL`).

A service with new `--data` still took it back while it ran, since it judged that anew at each step. Now it remembers (`TestARunningSyncWithNewDataTakesNoRepositoryBackFromItsNewURL`). One that starts with new `--data` after the move looks just like a user who names it, so `TestASyncThatStartsWithNewDataTakesNoRepositoryBackFromItsNewURL` is marked.

**Test.** `TestARestartOfASyncThatNamesItsRepositoryOverrulesNoRefusal`.

**Cost.** Accepting another repository at the same URL takes a run with `--once`. A timer that repeats such a run still gives its word each time; a name in a list doesn't.
