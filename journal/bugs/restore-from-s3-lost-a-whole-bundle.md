# One bad bit cost a restore from S3 a whole bundle

**How it showed.** The review of 688d9fc saw it by reading. From a folder, the same bit cost one slice.

**Cause.** The S3 client withholds an object that fails its checksum, so the restore had no bytes to keep.

**Fix.** The copier reads such an object as two ranges, which the client can't check, and judges it by the checksums of its slices or runs, as it does a folder's.

**Test.** `TestARestoreFromS3KeepsWhatIsGoodOfABadBundle` and `TestAnObjectThatFailsItsChecksumCanBeReadUnchecked`.

**Cost.** Two more reads of a bad object.
