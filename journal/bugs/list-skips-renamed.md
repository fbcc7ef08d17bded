# The readable list skipped a renamed repository

**Found by** the review of 688d9fc.

**How it showed.** Of two repositories that were renamed between two pages, one was on no page and the other on two.

**Cause.** The cursor was a name, and each page went by the names of its moment.

**Fix.** The cursor carries the first page's epoch. Pages go by the names of then, and show what the caller could read then and still can. Once that epoch is no longer kept, the list goes on by the present names, since a long listing that worked before must not fail.

**Tests.** `TestARenamedRepositoryKeepsItsPlaceInTheReadableList`.

**Cost.** None that shows.
