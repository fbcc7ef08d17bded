# A late webhook vouched for a refused fork

**Found by** a model that tested [the handling of repeats](a-repeated-webhook-stopped-a-mirror.md) on real processes.

**How it showed.** A URL was absent, and the fork that took it was refused. The host then retried a push event of the original whose first delivery had failed. The reader got the fork.

**Cause.** Any webhook with the original's id ended the doubt, however old it was.

**Fix.** One that names a commit in `after` ends it only if the default branch is at that commit, and it isn't the indexed one. The first version kept one commit, and a tester showed that another branch's event replaced it before the fetch. It keeps 64.

**Test.** `TestAWebhookOfAPushVouchesOnlyForItsOwnCommit`.

**Cost.** After an absence, a push to another branch no longer vouches for the original. The default branch's next push does.

**What remains.** A fork that is at the very commit of the late event is still taken for the original. So is any fork after an event with no `after`, such as a rename's or any of Bitbucket's. We didn't try to date those, and `TestALateWebhookThatNamesNoCommitVouchesForNoFork` is marked.
