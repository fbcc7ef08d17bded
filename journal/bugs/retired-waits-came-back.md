# Past 500 waits, a retirement was undone by the next wait

**Found by** a model that tested the catalog at size.

**How it showed.** 4,000 clones waited, and were retired. After one new wait, answers called 3,501 repositories stale.

**Cause.** A retirement ended only the waits that the report lists. The others kept their rows, and the next report had the same name.

**Fix.** Each retirement raises a number that is part of the name under which waits are stored.

**Test.** `TestARetirementEndsMoreWaitsThanAReportLists`.

**Cost.** A field of `Meta` in format 8. The old rows stay until their repositories wait again, join a sync or are deleted, as those of any retired sync do.
