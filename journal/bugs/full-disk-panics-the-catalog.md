# A full disk panicked the catalog

**How it showed.** The disk of `spur up` was filled under pushes. The catalog ended with a panic from Pebble and a dump of its stack. No write was lost.

**Cause.** Pebble can't go on after a failed write to its log or its manifest. It panics on whichever goroutine met that, with its locks held. While the database was being opened, such a panic also passed for damage, and the database was discarded.

**Fix.** Those files are written through Pebble's own hook for a full disk. The process says that the disk is full and exits, so another catalog takes the lead. At its next start it waits for room.
Tables and snapshots are left out, since a failed write of one is tried again, and a catalog that only lacks room to compact can still answer.

**Later.** Ending the only catalog stopped searches, so such a write [now waits for room](full-disk-stopped-searches.md).

**Tests.** `TestAFullDiskEndsTheProcessWithItsReasonAndNoPanic` and `TestADiskThatFillsAtAnyWriteOfAnOpenIsNotTakenForDamage`. On a real disk of 250 MB that was filled three times, no process panicked, and writes were back within 2 seconds of there being room.
