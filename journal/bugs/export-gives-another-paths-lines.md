# An export gave one path another's lines

**How it showed.** One content lay at `cart/util.py` and `till/util.py`. In an export of `symbol:cart.total OR symbol:till.price`, both rows had `def total`, and neither had `def price`.
The same happened to a content at `a.js` and `a.py`. The export was called complete. The review of 688d9fc found it.

**Cause.** A shard sends a file's lines once for many locations, and took its definitions from the best. Definitions depend on a location's language, and a qualified name on its path too.

**Fix.** With `symbol:`, a piece of an export ends before the first location whose language or owned lines differ. The request for the rest of its lines says which locations they belong to.

**Test.** `TestAnExportGivesEachLocationItsOwnDefinitions`. The model of the random histories had the same fault, and now judges each location's lines.

**Cost.** One more fetch each time that a content's next location has other definitions.
