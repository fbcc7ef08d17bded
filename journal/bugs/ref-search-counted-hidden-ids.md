# A ref search's work counted hidden ids and deleted refs

A review found both, before any release.

## On shards

**Cause.** To find the selected refs in a run, a search walked their ids and the run's side by side. Each hidden repository between two selected ones took a step, of 50 ns of counted work, and up to 0.5 ms in a run.
Counted work ends a brief round, so a caller could have set a query on that edge.

**Fix.** It looks each selected id up, present or not. If the caller sees fewer positions in the run than there are ids, it goes through those instead, so the many small runs stay cheap. Both numbers are the caller's own.

**Test.** `TestWorkTellsNothingOfHiddenIDsAmongTheSelected`. With 60 hidden refs the gap was 2,950 ns, and is now none.

**Cost.** A large run that has few of 10,000 selected refs now counts 0.5 ms.

## In the catalog

**Cause.** It listed a repository's refs by walking the rows of their names. A deleted name keeps its row until the horizon, and so does one that a deletion didn't find.
That walk had no bound and no charge, and took a new reader's time for refs that had gone before their grant. Charging for it would have put their number into a refusal.

**Fix.** One versioned row lists a repository's refs, and a search reads the version of its snapshot.

**Test.** `TestRefsThatWereDeletedBeforeAGrantCostItsReaderNothing`. With 100 such names it met 312 rows, and now meets 12, as with none.

**Cost.** Making or deleting a ref rewrites that row, which is 5 kB for 256 short tags and at most 66 kB. `BenchmarkBeginWithRefs` is no slower.
