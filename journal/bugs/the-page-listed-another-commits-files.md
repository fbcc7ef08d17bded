# The page listed one commit's files beside another's text

**Found by** a model that used the web page.

**How it showed.** Once a file's snapshot had expired, the Files pane and Find a file showed the newest commit, with no notice.

**Cause.** Both asked again at the newest snapshot, and dropped the word that they had.

**Fix.** Each compares the commit that it gets with the one on the screen, and shows a notice in place of a list of another.

**Test.** `TestPage/lists_are_of_the_file's_commit`.

**Cost.** After an expiry, Find a file makes one more request.
