# A refill moved spread files, and their removals missed them

**How it showed.** Soon after blobs were first spread, and before any release, `TestAnswersStayRightWhileDataIsLostForGood` failed in two of four cases. Searches showed empty files that their repository's commit no longer had.

**Cause.** A refill sends the empty file, and content from a kept bundle, as a client would. So those files got new aliases. But a client's push that was resolved before the refill may land after it, since a refill changes no file.
Such a push goes on from the earlier tree, with the earlier aliases. Shards then had the files under other ids than the tree did, and no later removal found them. The records weren't kept, so this was found by reading.

**Fix.** A refill takes each file's alias from the tree.

**Test.** `TestARefillKeepsEachFilesAlias`.

**Cost.** A refill looks up in its tree each spread file that it sends with content.
