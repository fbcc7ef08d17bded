# After an upgrade, a new repository still got the old readers

**Found by** a tester of mirroring.

**How it showed.** A repository with no source, or one that 688d9fc had emptied, was replaced by another at its path.

**Cause.** Neither had the note of its last commit, and one without a source was adopted unasked.

**Fix.** A pass gives it a source before it empties it, writes the missing note from its record, and asks an adopted one for the usual proof. An emptied one with neither note nor record is refused if it has readers.

**Tests.** `TestAnUpgradeGivesANewRepositoryNoReaders`, `TestWhatLeftAroundAnUpgradeCanReturn`.

**Cost.** The right repository needs `--repo` once, if it returns before the first pass by a hook, or after its record is lost.
