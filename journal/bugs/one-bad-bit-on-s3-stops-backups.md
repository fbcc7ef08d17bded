# On S3, a bad bit that nothing needed stopped every backup

**How it showed.** A tester of the operator's tools flipped a bit in the tree of a repository that was damaged already, in an object that it shared with healthy ones. On Garage every backup then failed, with no repair to wait for. In a folder the next one worked.
Reading for the fix found the same in three more places. A refill couldn't use the good slices of a bad bundle, so a repository stayed damaged though its content was there. The scrub and the repacking of trees took the healthy neighbours for bad.

**Cause.** The S3 client withholds an object that fails its checksum. [An earlier fix](restore-from-s3-lost-a-whole-bundle.md) got past that only where objects are copied.

**Fix.** Whoever judges a whole bundle or tree by its own checksums now reads it with `objstore.ReadUnchecked`.

**Tests.** `TestABadSliceThatNoShardNeedsStopsNoBackupFromS3` and `TestARefillOnS3UsesTheGoodSlicesOfABadBundle`.

**Cost.** Two more reads of a bad object.
