# An oversized file that was moved by its id turned empty

**Found by** the review of 688d9fc.

**How it showed.** A push moved a file of over 100 MiB by the `blob` that results give it. It was accepted. Content searches were then called complete, and `GET file` gave an empty text.

**Cause.** Such a file's id is a hash of its path, and a shard stores an empty doc under it. A lookup found that doc, so the id passed for content. Only the push's line said that the file was oversized.

**Fix.** A lookup never finds such a doc, and a push doesn't count the id as sent, so the move gets `missing_blobs`. A shard now tells that a file is oversized from the doc itself:
it is empty, and its id isn't the empty file's. So a move that an earlier release accepted, and that still waits in the log, is counted as unsearched too.

**Tests.** `TestALookupFindsNoContentForAnOversizedFile`, `TestAnOversizedFileThatWasMovedByItsIDStaysOversized`, `TestAnOversizedFilesIDNamesNoContentInItsOwnPush`, and the API's case for oversized files.

**Cost.** A client moves such a file with `"oversized": true`, as `spur push` always did.

It was timed against 688d9fc with other fixes, in [the row for f1c7d51](../cost-of-the-fixes.md).
