# A fork without traces was published

**Found by** a model that tested pushing and mirroring.

**How it showed.** A fork's commit became public once its branch was pruned or its remote removed.

**Cause.** A commit that no other remote had passed for local work.

**Fix.** It needs evidence from its own remote or the reflog.

**Test.** `TestAForksCommitStaysAGuessWithoutItsTraces`.

**Cost.** Not measured.
