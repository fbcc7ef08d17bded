# Long paths that packed well were in no budget

**How it showed.** A push that deleted 5 million paths of 4 KiB took a gateway to 1.9 GB, and was charged 0.5. A model that tested the write path suspected it, and another ran it.

**Cause.** A push's sorted changes kept the last path of each block whole, which is a sixteenth of such paths, and counted only their packed bytes.

**Fix.** They no longer keep those paths, which nothing read. Their size now counts the block of each run that is open while they are merged. That push now takes a gateway to 0.4 GB.

**Test.** `TestChangesTakeNoMoreMemoryThanTheySay`.

**Cost.** About 100 KB of the limit on packed paths for each 8 MiB of paths.
