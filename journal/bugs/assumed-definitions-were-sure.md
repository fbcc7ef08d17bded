# Definitions that rested on an assumption were called sure

**How it showed.** In a diamond of Python classes, a click led to the root's method though the second base overrides it. In a Kotlin loop over a program's own collection, it led to the collection's method and not the element's.

| Assumption | Also wrong for | Now |
|---|---|---|
| The first base that has a member, depth first, is right | Go's nearer embedded type, and the mixins of Ruby and Scala | If two bases disagree, both are given and neither is sure |
| A base that can't be found has no such member | Python classes that begin with a library's | A later base's answer isn't sure |
| A type that is no list or map yields itself | An index, as with `__getitem__` | The element is unknown, so its members are guessed |
| A loop over a map yields its values | A single variable in Go and Python | The same |

Each language's true order of ancestors would make more answers sure. It needs every ancestor, which a click's few searches often can't reach, and a rule for each language.
The third assumption had hidden a fault: in Go's `range []struct {…}{…}`, the value ended at the first brace.

**Tests.** `testdata/assumptions.txt` in `internal/search/follow`.
