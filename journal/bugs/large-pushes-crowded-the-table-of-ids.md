# A large push crowded its segments' tables of ids

**How it showed.** Finding blobs took 30% of staging 40,000 small files. A benchmark that stages 990,000 in slices of 45,000 hadn't finished after ten minutes.

**Who found it.** A profile of staging, and then that benchmark.

**Cause.** A segment finds a doc in a hash table, by the first bytes of its id. A large slice is cut into batches in order of id, so all ids of a batch's segment
had their places in a small part of the table. Each lookup then went through thousands of entries.

**Fix.** If filling the table passes over more than eight entries for each doc, it is filled again by later bytes of the ids. Scaling the first bytes to the segment's range
would have failed once two such segments were merged. Other segments keep the first bytes, so lookups in order of id still read their tables in order.

**Test.** `TestIDsFromANarrowRangeAreFoundInFewSteps`, in which 4,000 lookups took 16 million steps.

**Cost.** One more load in each lookup. The benchmark now loads and runs in 43 s.
