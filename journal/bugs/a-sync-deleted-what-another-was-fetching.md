# A sync deleted what another was still fetching

**Found by** a model that tested two syncs against a real Gitea.

**How it showed.** A repository turned private, and a sync with a weak token lost it. A stronger one listed it, but its first clone was slow. The weak one deleted it.

**Cause.** The strong sync's report told only of finished checks. Those of other repositories made it look like a whole pass that had missed this one. A list of failures that was cut at 500 did the same.

**Fix.** While a check of another sync's repository is still to come, the report's time stays at the start of the pass. If that sync had lost it by then, the report lists it as overdue. A cut list proves nothing.

**Tests.** `TestASyncThatIsStillFetchingHasNotMissedARepository`.

**Cost.** Such a repository counts as failing for both syncs until that check ends.
