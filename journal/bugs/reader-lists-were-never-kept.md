# A principal's reader lists might never be kept

**Found by** a model that tested the catalog at size.

**How it showed.** It was read, and then shown in a unit test. While lists are being made, each search by a reader of millions of them would have read them all.

**Cause.** The cache dropped a result if any list had been made or dropped during its read.

**Fix.** It remembers the last 256 such entries, and applies them to the result.

**Test.** `TestAPrincipalsListsAreKeptThoughAListWasMadeWhileTheyWereRead`.

**Cost.** The cache holds the edits of those entries.
