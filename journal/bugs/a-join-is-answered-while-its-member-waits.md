# A team's answer had no `pending`, and its new member was still held back

**How it showed.** Found by a full run of CI at 319d667. `TestConnectionsKeepBreaking` broke the rule `lag-exact` once: a first page listed a repository as 0.064 seconds behind,
so it was withheld from that user, and no grant could still be waiting. The checker was right. Nothing leaked, and the page did report the lag.

That run's record wasn't kept, and three runs of a faster load didn't repeat it. A load changed for the purpose did: repositories that live for a few pushes and are read by teams,
a search by every user after each write of a team, and 15 ms of delay before a shard process or etcd. Three of four runs of 25 seconds failed, for two reasons.

**Causes.**

1. The wait for a push ended as soon as its repository's deletion was logged. But searches show the repository, and its embargo, until the deletion is visible. This breaks `lag-exact` alone, as in CI.
2. One entry held a join, a push, and a join of another of the repository's teams, in that order. The first join had no push to wait for. The second began an embargo,
   which goes by the teams before the entry, and so held back the first one's member too. This also breaks `complete`.

**Fix.** The wait ends when the deletion is visible. The leader puts an entry's writes of teams before its other commands, so all of its joins find the same pending pushes.
Neither changes how an entry folds, and the checker is as it was. Fifteen runs of the changed load then passed.

**A second round.** That left an entry with a join, a push and then a grant: the grant's embargo held back the new member. Putting teams first was the wrong way round. They now come after the entry's pushes and grants,
so each join sees every push and embargo that can hold its members back, and its answer waits for them. A join that lands with a push now waits for it.

**Test.** `TestADeletionEndsAWaitOnlyOnceSearchesSeeIt`, `TestTheJoinsOfAnEntryComeAfterItsPushesAndGrants`, which fails in the old order, and `TestAJoinWaitsForThePushAndTheGrantOfItsOwnEntry`.

**Cost.** An entry's commands are sorted by three ranks, where they were split in two. A wait that a deletion ends lasts as long as the deletion's own answer. Not timed.
