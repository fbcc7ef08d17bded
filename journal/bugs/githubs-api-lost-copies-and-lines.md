# GitHub's API lost a common file's lines, and most of its copies

**Found by** a model that tested access and the clients.

**How it showed.** With 1,000 copies at a deep path, no item had its line. With 6,000, the links ended after 3,886 items.

**Cause.** A request from within the gateway got pages of 512 KiB, at which one result was cut too. Its locations came first, and took all the room.

**Fix.** For this API a page still ends at that size, but one result may have the whole 32 MB. The answer is decoded as it arrives, and only the page's own items are kept. A file that is cut before the page's end is an error. A model that tested this found that the next link went past a cut at exactly a page's end, so no cursor now passes one (`TestNoLinkLeadsPastAFilesLastListedCopy`).

**Test.** `TestGitHubsAPIGivesEveryCopyOfAFileItsLine`.

**Cost.** A page within a popular file reads up to 10,000 of its locations.
