# An origin that closed later passed as closed from the start

**How it showed.** A model that tested public clones found two ways. After `spur push --public --repo`, the origin closed, and the next plain push published its private commits. And an older job's `--public` reopened a repository that had turned private with its origin.

**Cause.** The first answer after a repository was published counted as the state at that time, however late it came. Any write that made it public began that again.

**Fix.** Only the push that publishes may record an origin as closed from the start, and `--public --repo` now asks. Any later refusal turns the repository private. The catalog keeps `closed` when it is published again, and refuses a conditional write that would do so without saying what it has found, which is how an older push ends.

**Cost.** `spur repo set --public` can't ask. If readers already have a commit and the origin is closed, the next check turns the repository private, and the command is needed once more. A program that sends `If-Match` can't publish such a repository.

**Tests.** `TestAnOriginThatClosesAfterANamedPushPublishesNothingMore`, `TestAnOlderJobsPublicFlagDoesNotReopenAClosedOrigin`, `TestAJobReopensACloneWithAClosedOriginOnlyIfItKnowsOfThat` and `TestRandomOriginsThatClosePublishNothingPrivate`.
