# A search's time told of a huge repository that had just turned private

**Found by** a model that checked the promises.

**How it showed.** Until the repository was refiled, a stranger's search for a name in 125,000 of its files took 180 ms of a shard, and one for an absent name 8 µs.

**Cause.** Its files [stay filed as public](../deferred-refiling.md) meanwhile, so they stayed in sight. Each was a candidate, and was then refused.

**Fix.** A request takes them out of its sights with veils: bitmaps of the positions, paths and docs that only that repository has. Requests make those together, in short steps, and keep them.

| With 125,000 files, in one process | A name of theirs | An absent name |
|---|---|---|
| Before | 180 ms | 8 µs |
| First attempt: each request finds and hides the files | 17 ms | 24 ms |
| **Kept veils,** after 26 ms for the first search | 59 µs | 54 µs |

The first attempt closed the gap, but let whoever owns a large tree slow everyone. We had once argued that hiding the files is the work of the refiling itself. It is a tenth of that, which took 0.29 s here.
Making the veils in the change's own step wasn't built, since a removal would wait for them.

**Tests.** `TestWorkTellsNothingOfAPublicRepositoryThatAwaitsItsRefiling`, `TestANameOfAHugeRepositoryTakesNoMoreWorkBeforeItsRefilingThanAfter`, `TestSearchesShareTheWorkOfHidingAHugeRepository`.
`TestHidingARepositoryHidesNoOthersCopy` compares with the model while others push copies.

**Cost.** About 0.2 µs a file for the first searches after such a change, and up to 64 MiB a process. [What remains](../sights.md#what-remains) of any withdrawn code remains of this too.
A file or a path that another public repository had too may stay in sight until the refiling, though that copy has gone.
