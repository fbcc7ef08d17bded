# A push that waited for its origin told only its own user

**How it showed.** A second reader took a shared clone's origin away. `spur push` said that the repository was stale, and searches didn't. In CI no one reads that line.

**Cause.** Only a sync's report made a repository stale, and only the admin may write one.

**Fix.** `PUT waits/{owner/name}` puts the repository into a report that the catalog keeps itself, and the next accepted push takes it out. So answers, the status and the alerts need no new code. A repository that a real sync reports on is left alone, and the pusher chooses among four reasons, so a token that can only push writes nothing that a sync or the admin acts on. A note in the origin was rejected: a push must repeat the origin exactly, so clients that don't know the note would be refused.

**Test.** `TestAnswersAreStaleAfterAPushThatWaitsForItsOrigin`, `TestAWaitLastsUntilAPushOrASyncEndsIt`, `TestATokenThatCanOnlyPushSetsAWaitAndNothingOfASyncs`, and the random histories of git.

**Cost.** The catalog reads one more row for each push. Past 500 waits, the others are counted but keep no reason. Nothing is marked until an upgrade is finished.
