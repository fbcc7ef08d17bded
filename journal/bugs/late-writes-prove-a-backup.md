# Writes that landed late passed for proof that a backup was current

**How it showed.** The store held the archive's writes in a queue for 75 s. A write was answered, a backup began 10 s later, and the queue landed. The backup succeeded without that write. Found by the review of 688d9fc.

**Cause.** The proof counted three new objects by their last epochs. Attempts at one object end further and further on, though all were begun before the backup.

**Fix.** Each object must also begin after the one before, which it does only once that was confirmed. Counting the beginnings alone would not do: a deposed leader can store three of those with no new entry.

**Test.** `TestWritesThatLandLateDoNotProveABackupCurrent`.

**Cost.** A backup may wait one second more just after a change of leader.
