# A move gave up the original for an earlier backup that had gone bad

**How it showed.** A model that tested the operator's tools found it. `spur move` onto an earlier backup retired the old folder without reading that backup.

**Cause.** It copied only what was new, as any later backup does.

**Fix.** It verifies the destination, and replaces what is bad.

**Test.** `TestAMoveReplacesWhatHasGoneBadInAnEarlierBackup`.

**Cost.** The stop includes one reading of the backup.
