# A name that a killed backup had left passed for a copy

**How it showed.** A model that tested the manual's caveats found it. The next run exited with 0, and its restore had 16 of 24 files. The store was a mock.

**Cause.** A run trusted every listed name, and noted failed writes only as it ended.

**Fix.** A run trusts only what the destination's last complete state needed, and reads anything else. It reads back what it writes, and leaves its note before it writes a trusted name again.

**Test.** `TestANameThatAKilledRunLeftInABackupIsNoCopy`, `TestABackupFailsIfItsDestinationGivesOtherBytesBack`.

**Cost.** One more read of each new object, and of the destination's catalog.

At first a run read all that unfinished runs had left, so a first backup that was always cut short might never end. Now a run notes what it has checked every 5 seconds, and the next trusts that too (`TestAFirstBackupThatIsAlwaysCutShortEnds`).
