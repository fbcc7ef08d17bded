# Searches for hints were the slowest 1%, and one hint was lost

**How it showed.** In [traces on real machines](../the-slowest-part.md), a quarter to a third of the slowest 1% had found nothing, and spent most of their time on a hint. On 48 shards, hints added a tenth to the number of searches.

**Cause.** An empty answer with a `path:` tried each cause in turn: whether the scope has files there, whether a submodule or a link hides them, and whether the path has another case. The first two took a sample first, as any query without a literal does.
So it made up to five more rounds. [An earlier fix](../where-the-time-goes.md#each-change-alone) spared only the paths that are common, and most repositories and organisations have few files at any path.

That fix also dropped `case:yes` when it asked whether a path is common. So on over 64 shards, `path:src/ case:yes` got no hint about a large folder `Src`. We found that by reading.

**Fix.** The search for another case runs beside the others. In a repository or an organisation, the signs of a submodule come first, and usually end the matter. None of the gateway's own searches of paths takes a sample. A path is common only in the query's case.

**Tried first.** 443e408e asked for all causes in one query, and the next commit reverts it. To show that no path differs only by its case, that had to try every file at the path: 11 to 54 ms of work on 48 small shards, against 5.

**Tests.** `TestTheCausesOfAnEmptyPathAreTriedInOneRound` counts rounds on a virtual clock, and `TestAPathIsCommonOnlyInTheCaseThatTheQueryAsksFor` has the lost hint.

**Cost.** Where a submodule is the cause, the search for another case is now made in vain.
