# A fork reached the readers while an API failed, or after `--data` was lost

**How it showed.** A model put a fork at a shared mirror's URL on a mock Gitea. With the API up, it was refused. If the API answered 503 for one pass, or the sync had new `--data`, the fork's commit reached the original's readers, with exit status 0.

**Cause.** The id was kept only in the sync's cache, and no answer counted as no objection. The same default, to follow unless there is a doubt, was behind seven known issues:
a fork that left no sign, a doubt that an older sync ignored, a late webhook that vouched for a fork, a late webhook that stopped a mirror, a sync with a weak login that stopped the others, a doubt that `--repo` didn't end, and a service whose `--repo` took a repository back.

**Fix.** The id is in the cluster, and a shared mirror waits unless its host confirms it or the admin trusts its source. [The design](../mirror-identity.md) has the options.

**Test.** `TestAForkThatTakesAURLGetsNoReaders`, `TestAForkGetsNoReadersWhileTheAPIFails`, `TestNoWebhookOfTheOriginalVouchesForAFork`, `TestAnOriginalIsFollowedWhateverHasHappenedAroundIt`,
`TestNamingAMirrorEndsItsRefusalThoughOnlyARefIsGone`, `TestAServiceTakesNoRepositoryBackFromItsNewURL`.

**Cost.** A shared mirror by ssh or of a plain server needs the admin's trust once. One of a host with ids is stale while that host's API is down.
