# A grant was answered before its reader could search the branches

**Found by** a model that checked a record of requests against the promises.

**How it showed.** Readers were added to a huge repository during pushes. One grant in five had no `pending`, though a branch was still withheld. `lag` did name it.

**Cause.** The answer waited only for the repository's own refiling. Since refilings follow each other, a push can let that end a step before its refs'.

**Fix.** It waits for each ref's too.

**Test.** `TestAGrantWaitsForARefThatIsRefiledAfterItsRepository`.

**Cost.** One more call to a catalog for each ref of a huge repository.
