# One installation's rate limit stopped a whole host's listing

**How it showed.** A model that tested a sync of a whole GitHub used up one organisation's limit. No other's new repository was mirrored until that window ended.

**Cause.** The listing failed whole at the first organisation that failed.

**Fix.** It gives the others, and names those that it lacks. They keep their last listing. If there is none, as after a restart, their repositories are only watched, and turn stale. The pass still reports a failure.

**Cost.** None.

**Tests.** `TestOneInstallationsLimitStopsNoOthersListing` and `TestAnOrganisationThatCannotBeListedNeitherLeavesNorHoldsUpAnother`.
