# Three kinds of link broke after a push

**How it showed.** Found by a model that tested the web page of fed33ff0 in a browser. A link to a branch failed once that branch was the default. A definition's link marked no line after an unrelated commit. A folder's file was not found just after a push.

**Cause.** The default branch has only the plain name. A definition's link lacked the file's content. A folder's answer had no snapshot, so its links led to the newest commit.

**Fix.** A branch that isn't found is looked for as the default. A file's view adds its content to its address. `GET tree` gives `Spur-Snapshot`, as `GET file` does.

**Test.** `TestViewsAfterAPush`.

**Cost.** A definition's link that is copied and never opened still lacks the content, and then warns of a newer commit.
