# Each colleague's search rebuilt the sight of the same files

**Found by** a tester of this release's fixes to the index.

**How it showed.** One team read a million private files, and each of its 60 members also had a repository of their own. A search for a rare word took 1,355 ms of CPU, and at 10 a second all 150 ran out of time. On 688d9fc it took 1 ms.

**Cause.** The fix for a search's time kept a sight for each caller's whole set of lists. No two were alike, each held the million files, and three filled the cache.

**Fix.** A list with 2,048 positions or more in a run has a part of its own, which all its readers share. A caller's sight joins those parts and one for their other lists. The same scene then took 49 ms of CPU a search, and no search after the first was cut short. What is left is the join, and the sight of each segment, which are still for one caller.

Files that many people read through many small lists are still built for each of them. Sharing those needs a key for the lists that callers have in common, which wasn't tried.

**Tests.** `TestCallersWithOtherListsShareTheSightOfALargeOne`. `TestCallersShareTheSightOfManySmallLists` is marked as expected to fail.

**Cost.** Up to 32 MiB more in a shard process.
