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

## Programs that it hadn't seen

The 89% didn't carry over. We made 21 other programs print errors, and indexed their sources, in the end 24 repositories in one shard. Each set was labelled by a model before it was searched, and measured once before we looked at its misses.
A line whose text has left the source doesn't count.

| Set | Lines | When it was new | Before all the changes | After all |
|---|---|---|---|---|
| tmux, nginx, jq, fzf, curl, Helm, promtool, pip | 106 | 92 (87%) | 86 | 98 |
| coreutils, Vim, SQLite, Compose | 60 | 51 (85%) | 52 | 56 |
| Perl, npm, Kustomize, Ctags, golangci-lint | 62 | 39 (63%) | 35 | 49 |
| bash, make, xz, ssh-keygen | 49 | **41 (84%)** | 39 | 43 |

Each new set met the changes so far, and a larger index. The last two columns are on the whole index: 77% and 89%. **Only the third column is held out, so the goal of 90% is missed.**

| Change | Why |
|---|---|
| A line with a runtime's prefix is never taken for code | `Package(s)` and a quoted `%d` were |
| A place at the end is dropped, as are the prefixes of bash, make and jq | Every line of Perl's ends in `at FILE line N.` |
| The middle search also guesses at one plain word | `repo shop not found` has no long run |
| A long message keeps its first words too, and one long run is enough | A source's line has a fifth of a paragraph |
| A line whose string goes on with other words is a copy, and the search goes on | Tests quote a message with their own values |
| `t/`, `testdir/` and `regress/` are left out once they are met | `is:test` doesn't know them, and its rule can change only with a format |
| A program's name chooses the repository or file of that name, if the results have it | `invalid number: %s` is in many programs |

Subtracting a line's other words from its likeness lost three lines, and was dropped. Putting every layer's own text into the middle search crowded the source out of the 30 files that are compared.

Most of what still misses is short and in several programs, is put together from two strings, or stands word for word in a test. The first kind grows with the index, so expect less on a whole code host, unless the search has a scope.
