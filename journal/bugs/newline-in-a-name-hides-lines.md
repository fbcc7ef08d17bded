# More lines failed for a file with a newline in its name

**How it showed.** Found by the review of 688d9fc. The page said that the file had changed, though it hadn't.

**Cause.** It looked for the path with a regex that applies to each line alone.

**Fix.** The regex spans lines, and is anchored at the ends of the whole path.

**Test.** `TestPage`: more lines of a file of any name.

**Cost.** None.
