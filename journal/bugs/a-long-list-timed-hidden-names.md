# A reader of many repositories could time hidden names

**Found by** the model that made [the first fix for lists](lists-timed-private-names.md).

**How it showed.** Whoever could read over 4,000 repositories, public ones included, got a walk through all names. With `limit=1`, a page's time told how many hidden names it had passed.

**Cause.** Repositories were indexed by name, and by audience, but not by both.

**Fix.** Format 6 lists them by reader list and name, with the public as one list. A page is merged from the caller's own lists, and reads no other row.
Earlier repositories are entered by the log's first entries of that format, 4,096 each. Until that ends, lists work as before.

**Tests.** `TestAReaderOfVeryManyRepositoriesWalksPastNoHiddenName`. The stored log of format 6 covers the conversion.

**Cost.** One more row for each repository, and a seek for each of the caller's reader lists on each page.
For a reader of 20,000 repositories on a busy machine, a page of 100 went from 1.6 to 0.7 ms if they share one list, and from 10 to 43 ms if each has its own.
