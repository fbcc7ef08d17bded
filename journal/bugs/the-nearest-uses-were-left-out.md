# The nearest uses were left out

**How it showed.** Found by a model that tested the web page of fed33ff0 in a browser. A click on a name that over 30 files use listed far files, and none of its own folder's.

**Cause.** The page sorted by nearness only the 30 files that the server ranked first.

**Fix.** If there are more, it searches the file's folder and then each one above, until one fills the pane.

**Test.** `TestAPartIsNotTakenForTheWhole`, with the nearest of many uses.

**Cost.** Up to 13 more searches of one repository, in turn, for such a name.
