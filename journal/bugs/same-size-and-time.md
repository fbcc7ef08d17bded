# A file with its old size and time was never indexed

**Found by** the review of 688d9fc.

**How it showed.** A release with fixed times was unpacked over the last, under `spur up`. The index kept the old `package.json` beside the new code.

**Cause.** A file was read again only if its size or time of modification had changed.

**Fix.** Its inode and time of last change count too, as in git.

**Tests.** `TestAFileWithItsOldSizeAndTimeIsReadAgain`.

**Cost.** None.
