# Trying a message's suggestion

**The problem.** A pasted line of a log was turned into a query by its text alone. That can't tell a plain word that was filled in from the source's own, or see where the source breaks a string. So each kind had a guess of its own, and clients ran a second guess if the first found nothing.

**The test.** We made git 2.39, the Go tools, Python 3.11's library and Spur print errors, and indexed their sources with npm's (296 MB). A line counts if a file with its format string is among the first three results that a client shows. The lines are model-labelled.
We looked at the first set's misses while we worked. The second was collected after the last change.

| | First set, of 67 | Second set, of 56 | Suggestions that find nothing, of 123 |
|---|---|---|---|
| Guesses, and a fallback in the client | 54 | 47 | 46 |
| The guess is tried, and then runs of words | 58 | | |
| **A run may span a plain value** | **60** | **50** | **1** |

That is 89% of each, against a goal of 90. The one suggestion that finds nothing is for `buildmode=odd not supported`, which is taken for a query with `NOT`.

**What it does.** The gateway tries the guess. If that finds no code, it searches for runs of at least 28, 16 and 8 letters in turn. A short run must stand between signs, as it does in a string with placeholders, or prose would fill the results. The result whose line shares the most letters with the message, in order, gives the suggestion: that line's own text.
The guesses at a first clause and at the outer layers are deleted.

**The cost** is one more search for a pasted message, and at most five. Names and stack frames are far more common, so their suggestions are still not tried.

**What still misses.** Two of the thirteen lead to another layer of the same error, and two to a script or a test that quotes it. One is right, but our judge took `unittest` for a folder of tests. A string that is mostly placeholders, such as `cannot use %s as %s value in %s`, has no run that is long enough. A word that begins with a hyphen is read as an exclusion.
