# A clone's local commits reached its readers

**Found by** a model that reviewed 5d20ddae on real processes.

**How it showed.** A plain `spur push` of a public clone published a branch that was never pushed, a fork's diff that had been applied, or a fork that a bare clone had fetched. Subtrees and removed work trees were refused.

**Cause.** Spur took a commit for the project's if the reflog said that it was written there, and took a bare clone for the project itself.

**Fix.** [Readers get what `origin` lists](../readers-get-what-origin-lists.md).

**Tests.** `TestAForksWorkReachesNoReaderHoweverItIsCopied`, `TestABareCloneThatFetchesAForkGivesItToNoReader`, `TestEverydayWorkReachesReadersAfterGitPush` and `TestAWeekOfGitInASharedCloneMeetsNoRefusal`.

**Cost.** Readers see a commit only after `git push`, and only while Spur can ask `origin`.
