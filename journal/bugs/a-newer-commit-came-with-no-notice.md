# The page showed a newer commit with no notice

**How it showed.** Found by a model that tested the web page of fed33ff0 in a browser. After a push and the snapshot's expiry, Ctrl-click led to another commit's text. So did a click whose uses failed, and Back to a file that the ref picker had opened.

**Cause.** The notice was a by-product of the search for uses. Back compared commits only if the URL had one.

**Fix.** The answer of definitions is itself compared with the commit on the screen, and Ctrl-click stays in the pane if they differ. An entry of the history keeps the commit that it showed. The tree beside a file links with that file's commit.

**Test.** `TestViewsAfterAPush`. The tree's links have no test.

**Cost.** One more request for a click after the expiry.
