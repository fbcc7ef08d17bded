# A search's time tells of a repository while it is withheld

This is closed for private repositories and small public ones.

**How it showed.** Someone pushes the removal of a secret and then opens the repository. Until that push is searchable, new readers get no results from it, but their searches' time could spell the secret out. The review of 688d9fc saw this in the code.

**Cause.** Its locations are live and have the new readers, so they were in [sight](sights.md). Only a request's view says that it is withheld.

**Fix.** A request takes a withheld repository's positions out of its sights, with the docs that only those made public.

**What failed.** At first it did so for a repository of any size. A tester of sights made one of 600,000 files public during a push, and every stranger's search for anything took 805 ms and ended with `budget`.
Each public position needs a look at its blob's other locations, about 1 µs, and the result can't be kept, since any push may give the blob another. So a request now takes out at most 2,000 public locations in a shard.

**What is open.** A larger public repository stays in sight while it is withheld. So does one of any size for a snapshot from before it was opened, since a sight has what became public later, and that view doesn't name it.
The shard would have to know of embargoes, and keep a second public sight for those who could read the repository before.

**Tests.** `TestWorkTellsNothingOfAWithheldRepository` and `TestALargeWithheldRepositoryDoesNotSlowOtherSearches`. `TestWorkTellsNothingOfALargeWithheldRepository` is expected to fail.

**Cost.** Up to about 2 ms in a shard for each search, while a public repository is withheld.
