# The queues of a shard's scans had no bound

**How it showed.** A repository of 800,000 files lost its stars. At a snapshot from just then, 64 searches for a common word took a shard process from 0.5 to 2.1 GB. A model that tested a shard's engine suspected it, and another ran it.

**Cause.** Until [demotions are listed](a-lost-star-emptied-common-searches.md), a scan queues every such file, and nothing bounded how many scans did so at once.

**Fix.** A queue grows past 32,768 entries only with one of a few places. The other scans wait without a core, until their deadline. The same 64 searches then took the process to 0.8 GB, and four of them filled their pages, where none had.

**Test.** `TestOnlyAFewScansHaveLongQueuesAtOnce`.

**Cost.** Such searches use at most two cores of a process, or a quarter of them. Eight at once took 7.8 s in place of 5.1.
