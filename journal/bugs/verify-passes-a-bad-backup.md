# `spur backup --verify` passed a backup that it couldn't mend

**How it showed.** One bundle was bad in both the backup and the store. The run exited with 0, said that it had replaced one object, and told the cluster nothing. The backup restored without the repository. Found by the review of 688d9fc.

**Cause.** The run stopped verifying before it went on to a later state, and then trusted the object's name.

**Fix.** What is found bad in the backup no longer counts as a copy until it is replaced. A run that fails leaves a note of it in the backup, so a later run without `--verify` doesn't trust it either. Only what was stored counts as replaced.

**Test.** `TestABackupThatHasABadObjectFailsUntilThatIsReplaced`.

**Cost.** One more listing of the backup's archive in each run.
