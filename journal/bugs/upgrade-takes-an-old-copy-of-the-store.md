# An upgrade took an old copy of the store

**How it showed.** A tester of the operator's tools started the first catalog after an upgrade on an old copy of the store. It marked the copy, took pushes, and gave up one that only the real store had. The real store was refused from then on.

**Cause.** The log of an earlier release names no marker, and without one the leader skipped every test of whether its store was left behind, also those that need none.

**Fix.** Such a store must have the last pushes that the log names past the end of its archive, and an archive, if it has one, must reach the snapshot horizon. These are the tests for [a snapshot](snapshot-passes-for-the-store.md).

At first a push whose tree had been replaced was judged by its bundle alone, and the same tester had one lost bundle stop an upgrade from 3d6f28c. A push now counts only while both of its objects are held.

**Test.** `TestAnUpgradeRefusesAnOldCopyOfTheStoreAndThenOpensTheRealOne`, on the folders of all three releases, and `TestAPushWhoseTreeWasLetGo…`.

**Cost.** Up to 32 `HEAD`s, once. A store that has lost both the bundle and the tree of a push that its archive lacks needs `spur adopt-store` at the upgrade.
