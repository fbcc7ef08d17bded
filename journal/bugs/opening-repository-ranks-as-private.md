# A repository that was being made public ranked as private

**How it showed.** A repository that is made public while a push is pending went before the most starred public ones for its earlier readers. A recorded history then broke the documented order.

**Cause.** Shards file such a repository as private, so that a stranger's search never meets its replaced commit, even by its time. A location's tier was both where it is filed and how it ranks.

**Options.** Filing it as public would bring back the leak by timing. Its `Word` has one free bit, and popularity needs three; taking two from the list's id would change the log and every run. Keeping it private until the push is searchable would make a change of settings wait, which the API rules out.

**Fix.** The two meanings are apart. A private tier is never worse than the public tier of the same role and kind of repository, so it is a lower bound, and the scan already queues a file again when it ranks worse than its bound.
`locations.Filter.Tier` gives the tier to rank by. The catalog puts the stars at the snapshot in the view, for the opening repositories that the caller can read. No stored format changes.

**Test.** `TestAnOpeningRepositoryRanksAsPublic`, `TestAViewHasTheStarsThatAnOpeningRepositoryHadAtItsSnapshot`, and the shard's random histories, whose model now ranks these by their stars.

**Cost.** The catalog reads one row for each such repository of the caller's, for the seconds that the push is pending. A blob's locations in it are all tested, where a walk could stop at the first.
