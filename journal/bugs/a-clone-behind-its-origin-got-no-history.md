# A clone that was behind its origin got no history and no dates

**How it showed.** A model that tested history turned it on for a shared clone that was a commit behind. It was never sent. After an upgrade, such a clone's dates never came either.

**Cause.** The indexed commit had been fetched into a scratch repository, and the clone didn't have it.

**Fix.** [Only the clone's own commits are indexed](../evidence-for-readers.md). One that an earlier release fetched is withheld until the clone is pulled. The reproducers now expect the clone's own commit, with its history and dates, and no later one.

**Cost.** The upgrade step is to pull first.

**Tests.** `TestTheFirstCheckAfterAnUpgradeWithholdsWhatTheCloneNeverHad`.
