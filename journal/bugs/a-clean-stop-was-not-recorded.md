# A clean stop was now and then not recorded

**Found by** a run of CI.

**How it showed.** `TestARecoveredMachineBeginsNoNewClusterWhileItsStoreIsNotMounted` failed once in a whole run. After an orderly stop, `spur recover` asked for `--accept-loss`, and the catalog had logged `can't reach the log: context canceled`. This was a fault of an unreleased fix.

**Cause.** After each object of the archive, the leader checks that its store wasn't swapped. If the stop cut that check short, it counted as failed, so the store had to be judged again before the log could be closed. That needs the loops which the stop had just ended. The slower the store, the likelier it was.

**Fix.** A check that the stop cuts short changes nothing. The close makes its own after each object. A leader that is stopped before it has first judged its store in a term still can't close the log, and a recovery then asks for `--accept-loss`.

**Tests.** `TestAStopIsCleanThoughItCutsShortACheckOfTheStore` stops the catalog just after an object is stored, and failed each time without the fix. The test that showed it is unchanged.

**Cost.** None.
