# One refiling stopped the snapshot horizon for good

**How it showed.** A model found it while reading the horizon's code. On fed33ff0, a repository of 100,000 files was made public beside 39 small pushers. The horizon never moved again, so no snapshot expired. Nothing that waits for it can then happen: deleted content stays, and the log isn't trimmed.

**Cause.** The horizon may not stop within a refiling. But one entry moves it by at most 5 s, and by about 256 chores. Each step into a longer refiling was taken back.

**Fix.** The leader's step reaches to the refiling's end. From format 6 the horizon jumps there, and the chores follow at their usual pace. A cluster that is stuck goes on once its upgrade is finished.

**Test.** `TestTheHorizonPassesARefilingThatSpansManyChores`, `TestSnapshotsExpireAfterALongRefiling`.

**Cost.** One more field in the catalog's state.
