# A sync granted before it fetched, and pushed before it narrowed

**Found by** a model that tested sign-in and permissions.

**How it showed.** A new reader found a scrubbed password. Every employee read commits made after a repository closed. An account was admitted though a write of its rights had failed.

**Cause.** Passes of content and of permissions had no order between them.

**Fix.** `awaitRemovals` holds commits until a survey has seen the repository as it is. `granter` waits for a later fetch, and admits only complete accounts. A repository that can't be fetched gets a team of its earlier readers, so that it keeps no newcomer from the rest.

**Test.** `TestANewReaderNeverFindsWhatWasRemovedBeforeTheyCame`, `TestACommitAfterAClosingReachesNoFormerReader`, `TestAnAccountIsNotAdmittedWhileAWriteOfItsRightsFails`, `TestARepositoryThatCannotBeFetchedKeepsOnlyItsEarlierReaders`, and the seeded `TestInARandomLifeNobodyFindsACommitThatTheyCouldNeverClone`.

**Cost.** Grants cost a fetch of all that they open, and under `--once` a second survey. After a start, commits to repositories with copied readers wait for the first survey.
