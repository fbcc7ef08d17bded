# One ref that couldn't be fetched stopped all others

**Found by** a model that tested mirroring.

**How it showed.** A malformed old tag kept a deleted branch searchable, and new tags out. Each pass also threw the clone away.

**Cause.** All refs came in one fetch, whose failure ended the step.

**Fix.** A failed fetch is split in halves while the remote is up, and the rest of the plan is applied. The clone stays if an empty one fails too.

**Tests.** `TestAFailedFetchStopsNoDeletion` and `TestABadRefStopsNoNewOneAndCostsNoClone`.

**Cost.** Each bad ref takes a listing and two fetches in each pass, and more while it is being found.
