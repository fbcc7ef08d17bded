# Searches of all refs swamped the catalog

**How it showed.** With 9,900 refs, 64 users searched `ref:b*` at once. Nearly all got 503, and so did a user who searched for a plain word. A model found it by trying each limit.

**Cause.** Such a query is admitted as a cheap one. The catalog's work on it, up to 250 ms, is charged only afterwards.

**Fix.** A gateway has at most 12 of them at the catalogs. Those that name their repositories don't count.

**Test.** `TestOnlyAFewSearchesOfAllRefsAreAtTheCatalogAtOnce`.

**Cost.** While no catalog answers, a caller's seventh such search gets 429 in place of 503.
