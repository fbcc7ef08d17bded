# Raw gave a newer text than the screen's

**How it showed.** Found by the review of 688d9fc. A file was reached from its repository's root and then changed. **Raw** showed the new text, with no notice.

**Cause.** The link had only the snapshot of the page's address, which may be none, and fell back to the newest.

**Fix.** It names the answer's snapshot and the content's id. After the snapshot has expired, it gives the same text or a 410 that says that the file has changed.

**Test.** `TestPage`: Raw is the text shown.

**Cost.** None.
