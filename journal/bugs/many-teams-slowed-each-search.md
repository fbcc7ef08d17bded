# Each search read all its user's teams

**Found by** a model that tried [the limits](../limits-on-real-processes.md).

**How it showed.** A user in 20,000 teams took a catalog 0.2 s for each search, and 32 at once got 503.

**Cause.** Each search read two rows for each team, and did so again to name its results.

**Fix.** A catalog caches each user's teams, and a burst shares one miss. The key has the last epoch that wrote one of that user's memberships, or any roster. So nothing is ever withdrawn, and a view of an older epoch can't store or get a wrong answer.
One epoch for all users would be simpler, but each change of any team would then empty the cache. Caching the union of the reader lists too would miss after each new private repository.

**Test.** `TestAUsersLaterSearchesDoNotReadAllTheirTeamsAgain` and `TestCachedTeamsEqualTheRowsAtEveryEpoch`.

**Cost.** With 20,000 teams, `BenchmarkRightsOfAUserInManyTeams` falls from 60 ms to 2.6, on a busy machine. Up to 48 MiB in each catalog. While a change of over 1,024 members is written, every search misses.
