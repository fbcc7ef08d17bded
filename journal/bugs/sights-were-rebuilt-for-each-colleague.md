# Each colleague's search rebuilt the sight of the same files

**Found by** a tester of this release's fixes to the index.

**How it showed.** One team read a million private files, and each of its 60 members also had a repository of their own. A search for a rare word took 1,355 ms of CPU, and at 10 a second all 150 ran out of time. On 688d9fc it took 1 ms.

**Cause.** The fix for a search's time kept a sight for each caller's whole set of lists. No two were alike, each held the million files, and three filled the cache.

**A fix that fell short.** A list with 2,048 positions or more in a run got a part of its own, which all its readers shared. The scene then took 49 ms a search. But files that many people read through many small lists were still built for each of them,
as was the sight of each segment, and what running requests held wasn't counted.

**Fix.** Nothing is kept for a caller. The shard keeps [one form for all](../sights.md#the-design), and each request joins its part in a few bits for each file. The scene now takes 16 to 20 ms a search on a busy machine, with none cut short.

**Tests.** `TestCallersWithOtherListsShareTheSightOfALargeOne` and `TestCallersShareTheSightOfManySmallLists`.

**Cost.** Every search pays 10 to 20 ns for each private file that its caller reads, [or more](../sights.md#what-it-costs).
