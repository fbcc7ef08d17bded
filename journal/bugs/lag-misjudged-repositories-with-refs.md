# `lag` named a repository with no commit, and left out a new ref

**Found by** a model that checked a record of requests.

**How it showed.** While a huge tag was refiled, searches without `ref:` said that its empty repository lagged. And at an earlier snapshot, a reader whose right had passed to a team wasn't told of a new tag.

**Cause.** Every refiling was reported, whether or not it had files. Refs were sought only under the reader's lists of then.

**Fix.** One with no commit isn't reported. The lists of now are walked too.

**Tests.** `TestARepositoryWithNoCommitDoesNotLagWhileItsTagIsRefiled` and `TestANewRefLagsAtAnEarlierSnapshotWhoeverItsReadersAreNow`.

**Cost.** It wasn't timed.
